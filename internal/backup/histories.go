package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
)

// A follower's directory holds a Dir for each history that it has followed. It begins another when the
// region is restored, contradicts it, or changes its recipients, and it never deletes one.
const (
	// HistoryPrefix begins the name of each.
	HistoryPrefix     = "history-"
	historyForm       = HistoryPrefix + "%04d"
	followerLockName  = "follower.lock"
	contradictionName = "contradicted.json"
	closedName        = "closed.json"
	partialNote       = "note.partial"
)

// A History is one of those in a follower's directory.
type History struct {
	Dir
	// Base is the newest, or nil if there is none that its notes describe.
	Base *Summary
	// Contradicted is the copy's last entry, if the region has denied it.
	Contradicted *consensus.Cursor
	// Reached is the last entry that the follower may have called copied. With no note of that, it is the last that the log shows, or zero.
	Reached consensus.Cursor
	// These are noted with that.
	tail  store.Tail
	proof Proof

	number, baseNumber int
	keyID              string
	// closed means that nothing more may be added.
	closed bool
}

// IsFollowers reports whether a follower has used the directory.
func (d Dir) IsFollowers() bool {
	numbers, _ := numbered[int](d, historyForm)
	return len(numbers) > 0 || d.exists(d.path(followerLockName))
}

// Histories returns those in a follower's directory, oldest first.
func (d Dir) Histories() (histories []History, err error) {
	numbers, err := numbered[int](d, historyForm)
	if err != nil {
		return nil, err
	}
	for _, number := range numbers {
		h := d.history(number)
		if err := h.readNotes(); err != nil {
			return nil, err
		}
		histories = append(histories, h)
	}
	return histories, nil
}

func (d Dir) history(number int) History {
	d.Path = d.path(fmt.Sprintf(historyForm, number))
	return History{Dir: d, number: number}
}

// HasState reports whether there is anything to restore.
func (h History) HasState() bool {
	numbers, err := h.states()
	return err != nil || len(numbers) > 0
}

// readNotes closes a history whose notes are damaged, since nothing could be shown to continue it.
func (h *History) readNotes() error {
	var why string
	for _, note := range []struct {
		name string
		into any
	}{{keyIDName, &h.keyID}, {contradictionName, &h.Contradicted}, {closedName, &why}} {
		if err := h.readNote(note.name, note.into); err != nil && !isAbsentOrBad(err) {
			return err
		}
	}
	reached, noted, err := h.readReached()
	if err == nil && !noted {
		reached.Cursor, err = h.lastSoundEntry()
	}
	if err != nil {
		return err
	}
	keyless := h.Dir
	keyless.Key = Key{}
	number, base, err := keyless.last()
	if err != nil && !errors.Is(err, ErrNeedsKey) {
		return err
	}
	h.Reached, h.tail, h.proof, h.baseNumber = reached.Cursor, reached.Tail, reached.Proof, number
	h.Base, h.closed = base, err != nil || why != "" || h.Contradicted != nil || base != nil && h.keyID == ""
	if h.closed || h.keyID != "" {
		return nil
	}
	// Even with no state, nothing says which key its other files are under.
	paths, err := h.encryptedFiles()
	if h.closed = len(paths) > 0; errors.Is(err, fs.ErrNotExist) {
		return nil // The folder is made before a base is fetched, and the notes are read again if that fails.
	}
	return err
}

// takes reports whether a history may go on with what a node offers.
func (h History) takes(v verdict) bool {
	return !h.closed && (h.keyID == "" || h.keyID == v.KeyID) && (h.end().Index == 0 || h.end().ClusterID == v.Lineage)
}

// Rivals returns the other histories that are newer than h, or go further in its lineage. best is the last of them
// that leaves no reason to restore h, or nil. Between a history that the region forgot and one that it went on with, the trustees choose.
func (h History) Rivals(all []History) (rivals []History, best *History) {
	for _, other := range all {
		own, end := h.end(), other.end()
		newer, sameLineage := other.number > h.number, end.ClusterID == own.ClusterID
		further := sameLineage && end.Index > own.Index
		if other.IsEmpty() || !newer && !further {
			continue
		}
		rivals = append(rivals, other)
		sameFate := h.Contradicted == nil && other.Contradicted == nil || newer && h.Contradicted != nil && other.Contradicted != nil
		if other.HasState() && own.Index > 0 && end.Index > 0 && (!sameLineage || further && sameFate) {
			best = &other
		}
	}
	return rivals, best
}

// Forerunners returns the older histories of other lineages. h lacks some of what one holds, unless the region was restored from its very end.
func (h History) Forerunners(all []History) []History {
	return slices.DeleteFunc(slices.Clone(all), func(other History) bool {
		return other.IsEmpty() || other.number >= h.number || other.Lineage() == h.Lineage()
	})
}

// IsEmpty reports whether nothing was ever copied into it.
func (h History) IsEmpty() bool { return !h.HasState() && h.Reached.Index == 0 }

// Lineage returns zero if its notes do not say.
func (h History) Lineage() consensus.ClusterID { return h.end().ClusterID }

// end returns the last entry that the notes tell of, or zero.
func (h History) end() (end consensus.Cursor) {
	if h.Base != nil {
		end = h.Base.Cursor
	}
	if h.Reached.Index > end.Index {
		return h.Reached
	}
	return end
}

// putNote has a partial name of its own, since a base may be on its way.
func (h History) putNote(name string, value any) error {
	if err := h.create(partialNote, note(value)); err != nil {
		return err
	}
	return h.name(partialNote, h.path(name))
}
