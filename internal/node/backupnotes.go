package node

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

type backupNotes struct {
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
func (own backupNotes) merged(heard backupNotes, noted uint64) backupNotes {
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
func (own backupNotes) unaccepted(clusterID consensus.ClusterID) (open []contradiction) {
	for _, c := range own.Contradictions {
		if !c.Accepted && c.Entry.ClusterID == clusterID {
			open = append(open, c)
		}
	}
	return open
}

// A backupNotebook is a node's copy of the notes. Readers never wait for its disk.
type backupNotebook struct {
	notes atomic.Pointer[backupNotes]

	mu      sync.Mutex
	unsaved bool
}

// read returns notes that must not be changed. The zero notebook has empty ones.
func (book *backupNotebook) read() *backupNotes { return cmp.Or(book.notes.Load(), &noBackupNotes) }

var noBackupNotes backupNotes

func (c Config) backupNotesPath() string { return filepath.Join(c.HomeDir, backupNotesFile) }

func (c Config) readBackupNotes() (notes backupNotes, err error) {
	text, err := durable.ReadFile(c.backupNotesPath())
	if err == nil {
		err = json.Unmarshal(text, &notes)
	}
	if err == nil && notes.Grant.Number > 0 && !notes.Grant.Verify(c.Charter.Network, c.Region) {
		err = errors.New("the follower's grant is damaged")
	}
	if err != nil {
		return backupNotes{}, err
	}
	return notes, nil
}

func (n *Node) loadBackupNotes() {
	notes, err := n.config.readBackupNotes()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.log.Warn("this node's notes of backups are unreadable, so it learns them again from the others", "error", err)
	}
	n.backupNotes.notes.Store(&notes)
	n.following.shown.load(n.config.HomeDir)
}

// hearBackupNotes acts on what it hears even if that cannot be saved. It tries to save it again the next time.
func (n *Node) hearBackupNotes(heard backupNotes) error {
	note, err := n.followerNote()
	if err != nil {
		return err
	}
	book := &n.backupNotes
	book.mu.Lock()
	defer book.mu.Unlock()
	before := *book.read()
	after := before.merged(heard, note.Grant)
	if reflect.DeepEqual(before, after) && !book.unsaved {
		return nil
	}
	book.notes.Store(&after)
	n.follower() // Another follower ends the last one's claim.
	text, err := json.Marshal(after)
	if err == nil {
		err = durable.WriteFile(n.config.backupNotesPath(), text, 0o600)
	}
	book.unsaved = err != nil
	return err
}

// addBackupNotes returns once this node has saved some news, and the others in reach have heard it.
func (n *Node) addBackupNotes(ctx context.Context, news backupNotes) error {
	err := n.hearBackupNotes(news)
	n.gossipBackupNotes(ctx)
	if err != nil {
		return fmt.Errorf("saving this node's notes of backups: %w", err)
	}
	return nil
}

func (n *Node) gossipBackupNotes(ctx context.Context) {
	if !reflect.DeepEqual(*n.backupNotes.read(), backupNotes{}) {
		n.swapBackupNotes(ctx)
	}
}

// spreadBackupNotes is a task. The ledger may have yet to name the follower that is in force.
func (n *Node) spreadBackupNotes(ctx context.Context) {
	n.saveRecipients()
	if n.gossipBackupNotes(ctx); n.Leads() {
		_ = n.recordFollower(ctx) // It is soon due again.
	}
}

// swapBackupNotes returns how many nodes took part, this one included.
func (n *Node) swapBackupNotes(ctx context.Context) int {
	return 1 + n.tellPeers(ctx, backupNews{Notes: n.backupNotes.read()})
}

// backupNews is what a peerRequest carries.
type backupNews struct {
	Notes    *backupNotes      `json:"notes,omitempty"`
	Follower *followerProgress `json:"follower,omitempty"`
}

// gossipTimeout is short, since whatever is lost is soon said again.
const gossipTimeout = 500 * time.Millisecond

// tellPeers returns how many answered, and takes in the notes that they answer with.
func (n *Node) tellPeers(ctx context.Context, news backupNews) int {
	ctx, cancel := context.WithTimeout(ctx, gossipTimeout)
	defer cancel()
	var telling sync.WaitGroup
	var answered atomic.Int32
	for _, peer := range n.runner.Status().Peers {
		if !peer.Heard {
			continue
		}
		telling.Go(func() {
			if replied, err := n.tryAsk(ctx, peer.ID, peerRequest{Backups: news}); err == nil {
				n.hearOfBackups(backupNews{Notes: replied.BackupNotes})
				answered.Add(1)
			}
		})
	}
	telling.Wait()
	return int(answered.Load())
}

func (n *Node) hearOfBackups(news backupNews) {
	if news.Follower != nil {
		n.hearProgress(*news.Follower)
	}
	if news.Notes != nil {
		if err := n.hearBackupNotes(*news.Notes); err != nil {
			n.log.Debug("could not save the notes of backups", "error", err)
		}
	}
}
