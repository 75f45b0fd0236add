package follower

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// What a region knows of its backups, but for who follows, is not in its ledger: it has to outlast a rollback of that, and to work
// beside nodes of an older release. Each node keeps it in its home and gossips it. Merging only ever
// moves a note forward, so the nodes agree once they have all heard each other.

const backupNotesFile = "backups.json"

// Notes are what one node knows of that.
type Notes struct {
	Grant          heldGrant       `json:"grant,omitzero"`
	Made           backupMade      `json:"made,omitzero"`
	Contradictions []contradiction `json:"contradictions,omitempty"`
}

// backupMade is the newest backup. Backups are numbered, because both of the region's clocks can go back.
type backupMade struct {
	Number  uint64       `json:"number"`
	Time    charter.Time `json:"time"`
	Elapsed int64        `json:"elapsed"`
}

// A contradiction is an entry that the follower holds, and that the region has since denied.
type contradiction struct {
	Entry    consensus.Cursor `json:"entry"`
	Accepted bool             `json:"accepted,omitempty"` // by an operator
}

// maxContradictions bounds the notes. Only an operator's word makes room for more than a few.
const maxContradictions = 256

// merged returns the newer of each note. noted is the id of the grant that the ledger names.
func (own Notes) merged(heard Notes, noted uint64) Notes {
	if heard.Grant.outranks(own.Grant, noted) {
		own.Grant = heard.Grant
	} else if heard.Grant.id() == own.Grant.id() {
		own.Grant = own.Grant.havingCopied(heard.Grant.Copied...)
	}
	if cmp.Or(cmp.Compare(heard.Made.Number, own.Made.Number), cmp.Compare(heard.Made.Time, own.Made.Time)) > 0 {
		own.Made = heard.Made
	}
	own.Contradictions = slices.Clone(own.Contradictions)
	for _, theirs := range heard.Contradictions {
		known := slices.IndexFunc(own.Contradictions, func(c contradiction) bool { return c.Entry == theirs.Entry })
		if known >= 0 && theirs.Accepted {
			own.Contradictions[known].Accepted = true
		} else if known < 0 && len(own.Contradictions) < maxContradictions {
			own.Contradictions = append(own.Contradictions, theirs)
		}
	}
	return own
}

// unaccepted returns the contradictions that stop a cluster id from certifying.
func (own Notes) unaccepted(clusterID consensus.ClusterID) (open []contradiction) {
	for _, c := range own.Contradictions {
		if !c.Accepted && c.Entry.ClusterID == clusterID {
			open = append(open, c)
		}
	}
	return open
}

// A notebook is a node's copy of the notes. Readers never wait for its disk.
type notebook struct {
	notes atomic.Pointer[Notes]

	mu      sync.Mutex
	unsaved bool
}

// read returns notes that must not be changed. The zero notebook has empty ones.
func (book *notebook) read() *Notes { return cmp.Or(book.notes.Load(), &noBackupNotes) }

var noBackupNotes Notes

func (c Config) backupNotesPath() string { return filepath.Join(c.HomeDir, backupNotesFile) }

func (c Config) readBackupNotes() (notes Notes, err error) {
	text, err := durable.ReadFile(c.backupNotesPath())
	if err == nil {
		err = json.Unmarshal(text, &notes)
	}
	if err == nil && notes.Grant.Number > 0 && !notes.Grant.Verify(c.Network, c.Region) {
		err = errors.New("the follower's grant is damaged")
	}
	if err != nil {
		return Notes{}, err
	}
	return notes, nil
}

// LoadNotes reads the notes from the home.
func (t *Tracker) LoadNotes() {
	notes, err := t.config.readBackupNotes()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.log.Warn("this node's notes of backups are unreadable, so it learns them again from the others", "error", err)
	}
	t.notebook.notes.Store(&notes)
}

// hearBackupNotes acts on what it hears even if that cannot be saved. It tries to save it again the next time.
func (t *Tracker) hearBackupNotes(heard Notes) error {
	note, err := t.followerNote()
	if err != nil {
		return err
	}
	book := &t.notebook
	book.mu.Lock()
	defer book.mu.Unlock()
	before := *book.read()
	after := before.merged(heard, note.Grant)
	if reflect.DeepEqual(before, after) && !book.unsaved {
		return nil
	}
	book.notes.Store(&after)
	t.inForce() // Another follower ends the last one's claim.
	text, err := json.Marshal(after)
	if err == nil {
		err = durable.WriteFile(t.config.backupNotesPath(), text, 0o600)
	}
	book.unsaved = err != nil
	return err
}

// addBackupNotes returns once this node has saved some news, and the others in reach have heard it.
func (t *Tracker) addBackupNotes(ctx context.Context, news Notes) error {
	err := t.hearBackupNotes(news)
	t.gossipBackupNotes(ctx)
	if err != nil {
		return fmt.Errorf("saving this node's notes of backups: %w", err)
	}
	return nil
}

func (t *Tracker) gossipBackupNotes(ctx context.Context) {
	if !reflect.DeepEqual(*t.notebook.read(), Notes{}) {
		t.swapBackupNotes(ctx)
	}
}

// SpreadBackupNotes is a task. The ledger may have yet to name the follower that is in force.
func (t *Tracker) SpreadBackupNotes(ctx context.Context) {
	t.saveRecipients()
	if t.gossipBackupNotes(ctx); t.host.Leads() {
		_ = t.RecordFollower(ctx) // It is soon due again.
	}
}

// swapBackupNotes returns how many nodes took part, this one included.
func (t *Tracker) swapBackupNotes(ctx context.Context) int {
	peers := t.peers()
	return 1 + len(peers) - len(t.tell(ctx, peers, News{Notes: t.notebook.read()}))
}

// News is what the nodes tell each other.
type News struct {
	Notes    *Notes            `json:"notes,omitempty"`
	Follower *followerProgress `json:"follower,omitempty"`
	// Unreached did not get the teller's last word of the follower. The leader passes this one on to them.
	Unreached []consensus.NodeID `json:"unreached,omitempty"`
}

// gossipTimeout is short, since whatever is lost is soon said again.
const gossipTimeout = 500 * time.Millisecond

func (t *Tracker) peers() []consensus.PeerStatus { return t.runner.Status().Peers }

// tell returns the peers that did not answer, and takes in the notes that the others answer with.
func (t *Tracker) tell(ctx context.Context, peers []consensus.PeerStatus, news News) (unreached []consensus.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, gossipTimeout)
	defer cancel()
	var telling sync.WaitGroup
	answered := make([]bool, len(peers))
	for i, peer := range peers {
		if !peer.Heard {
			continue
		}
		telling.Go(func() {
			if theirs, err := t.host.Tell(ctx, peer.ID, news); err == nil {
				t.Hear(News{Notes: theirs})
				answered[i] = true
			}
		})
	}
	telling.Wait()
	for i, peer := range peers {
		if !answered[i] {
			unreached = append(unreached, peer.ID)
		}
	}
	return unreached
}

// Hear takes in what a peer tells.
func (t *Tracker) Hear(news News) {
	if news.Follower != nil {
		t.hearProgress(*news.Follower)
		if len(news.Unreached) > 0 && t.host.Leads() {
			t.following.toPassOn.Store(&news)
		}
	}
	if news.Notes != nil {
		if err := t.hearBackupNotes(*news.Notes); err != nil {
			t.log.Debug("could not save the notes of backups", "error", err)
		}
	}
}

// BackupNotes returns what to answer a peer's notes with. They must not be changed.
func (t *Tracker) BackupNotes() *Notes { return t.notebook.read() }
