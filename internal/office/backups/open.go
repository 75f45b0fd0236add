package backups

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"

	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/store"
)

// dir returns a directory of backups, with its key. In a follower's directory, that is its one history.
func (o *Opener) dir(path string) (dir backup.Dir, err error) {
	dir = Dir(path)
	o.mentionSiblings(path, nil)
	if dir.Key, err = o.readKey(path); err != nil || !dir.IsFollowers() {
		return dir, err
	}
	histories, err := dir.Histories()
	histories = slices.DeleteFunc(histories, backup.History.IsEmpty)
	switch {
	case err != nil || len(histories) == 0:
		return dir, err
	case len(histories) == 1:
		return histories[0].Dir, nil
	}
	return dir, failure.Usagef("%s holds several histories:\n%s", path, describeHistories(histories)).Hinting("name the directory of one")
}

func describeHistories(histories []backup.History) string {
	var lines []string
	for _, h := range histories {
		line := "  " + h.Path
		if h.Base != nil {
			line += fmt.Sprintf(": lineage %v, with a base of %s", h.Base.Cursor.ClusterID, describe.When(h.Base.Time))
		}
		if h.Contradicted != nil {
			line += fmt.Sprintf("; it reaches entry %d, which the region has forgotten", h.Contradicted.Index)
		} else if h.Reached.Index > 0 {
			line += fmt.Sprintf("; it goes as far as entry %d", h.Reached.Index)
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n")
}

// Newest returns the newest backup in a directory.
func (o *Opener) Newest(path string) (*backup.Backup, error) {
	dir, err := o.dir(path)
	if err != nil {
		return nil, err
	}
	return dir.Newest()
}

// CheckRest reads some of what a directory keeps besides its newest backup. A file has nothing more.
func (o *Opener) CheckRest(path string, check func(backup.Dir) error) error {
	if found, err := os.Stat(path); err != nil || !found.IsDir() {
		return err
	}
	dir, err := o.dir(path)
	if err != nil {
		return err
	}
	return check(dir)
}

// A Base is a snapshot. If it is a follower's base, followed has the log that comes after it.
type Base struct {
	io.ReadCloser
	followed *backup.Backup
}

// OpenBase returns the snapshot in a directory of backups, or in a file, as a salvage makes.
func (o *Opener) OpenBase(path string, history bool) (opened Base, err error) {
	found, err := os.Stat(path)
	switch {
	case err != nil:
		return opened, failure.Usagef("%v", err)
	case !found.IsDir() && !history:
		return opened, failure.Usagef("%s is a single file, whose history cannot come later", path)
	case !found.IsDir():
		opened.ReadCloser, err = o.openFile(path, found.Mode().IsRegular())
		return opened, err
	}
	newest, err := o.Newest(path)
	if err != nil {
		return opened, err
	}
	if newest.HasLog() {
		opened.followed = newest
	}
	if history {
		opened.ReadCloser = newest.Whole()
	} else {
		opened.ReadCloser = newest.WithoutHistory()
	}
	return opened, nil
}

// openFile also reads one in the clear: a ledger that a node has kept, or a salvage of the first release.
func (o *Opener) openFile(path string, regular bool) (io.ReadCloser, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	opened := backupFile{file, sync.OnceValues(func() (io.Reader, error) {
		content := bufio.NewReader(file)
		if !backup.IsEncrypted(content) {
			return content, nil
		}
		key, err := o.readKey(path)
		if err != nil {
			return nil, err
		}
		plain, err := key.Decrypt(content)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		return plain, nil
	})}
	if !regular {
		return opened, nil // A pipe may be silent for long, and a restore must hold its lock meanwhile.
	}
	if _, err := opened.plain(); err != nil {
		file.Close()
		return nil, err
	}
	return opened, nil
}

type backupFile struct {
	io.Closer
	plain func() (io.Reader, error)
}

func (f backupFile) Read(into []byte) (int, error) {
	plain, err := f.plain()
	if err != nil {
		return 0, err
	}
	return plain.Read(into)
}

// Open returns all that a backup holds as one snapshot. For a follower's copy it replays the log, in a temporary directory.
func (o *Opener) Open(path string, history bool) (io.ReadCloser, error) {
	return o.Replay(path, history, false)
}

// Replay is Open, and can end at damage to a follower's log.
func (o *Opener) Replay(path string, history, untilDamage bool) (io.ReadCloser, error) {
	base, err := o.OpenBase(path, history)
	if err != nil || base.followed == nil {
		return base.ReadCloser, err
	}
	defer base.Close()
	if err := o.ReadCharter(); err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp("", "islandline-replay")
	if err != nil {
		return nil, err
	}
	o.AtClose(func() { os.RemoveAll(scratch) })
	return base.Log(o, untilDamage).Replayed(o.Papers.Founding, base.followed.Region, bufio.NewReaderSize(base, 1<<20), scratch)
}

// Log returns what follows the snapshot, or nil.
func (b Base) Log(o *Opener, untilDamage bool) node.FollowedLog {
	if b.followed == nil {
		return nil
	}
	return func(apply func(entries []byte) error) error {
		err := b.followed.Replay(func(entries []byte) error {
			if err := o.Ctx.Err(); err != nil {
				return err
			}
			return apply(entries)
		})
		return ExcuseGap(err, untilDamage, o.Stderr)
	}
}

// ExcuseGap turns damage to a follower's log into a warning if the operator has chosen so, and otherwise says what to do.
func ExcuseGap(err error, untilDamage bool, warnings io.Writer) error {
	gap, damaged := errors.AsType[backup.Gap](err)
	switch {
	case damaged && untilDamage:
		fmt.Fprintf(warnings, "WARNING: %v. What came later is not restored.\n", gap)
		return nil
	case damaged:
		return fmt.Errorf("%w. While the region lives, run the follower, which then takes a new base. Otherwise restore with --until-damage", gap)
	}
	return err
}

// End returns the last entry that a restore from a backup would have. With a backup.Gap, that is the last before the damage.
func (o *Opener) End(path string) (consensus.Cursor, error) {
	found, err := os.Stat(path)
	switch {
	case err != nil:
		return consensus.Cursor{}, failure.Usagef("%v", err)
	case found.IsDir():
		newest, err := o.Newest(path)
		if err != nil {
			return consensus.Cursor{}, err
		}
		return newest.End()
	case !found.Mode().IsRegular():
		return consensus.Cursor{}, failure.Usagef("%s can be read only once", path).Hinting("copy it to a file")
	}
	file, err := o.openFile(path, true)
	if err != nil {
		return consensus.Cursor{}, err
	}
	defer file.Close()
	info, err := store.VerifyRows(file)
	if err != nil {
		return consensus.Cursor{}, fmt.Errorf("%s: %w", path, err)
	}
	return backup.EndOf(info)
}
