package node

import (
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

const shownEntryFile = "followers-entry.json"

// A shownEntry is one that the follower proved to a node with no leader. The nodes may yet elect a log that lacks it,
// as after an excuse, and the follower may not live to report that. So it is kept in the home until it has been looked up.
type shownEntry struct {
	mu    sync.Mutex
	path  string
	entry consensus.Cursor
}

func (s *shownEntry) load(homeDir string) {
	s.path = filepath.Join(homeDir, shownEntryFile)
	if text, err := durable.ReadFile(s.path); err != nil || json.Unmarshal(text, &s.entry) != nil {
		s.entry = consensus.Cursor{}
	}
}

func (s *shownEntry) read() consensus.Cursor {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.entry
}

// keep holds an entry in memory even if it cannot be saved.
func (s *shownEntry) keep(entry consensus.Cursor) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entry == entry {
		return nil
	}
	s.entry = entry
	text, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	return durable.WriteFile(s.path, text, 0o600)
}

func (s *shownEntry) forget(entry consensus.Cursor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entry == entry {
		s.entry = consensus.Cursor{}
		_ = durable.Remove(durable.Local, s.path) // Otherwise the next start looks it up again.
	}
}

// heedProof needs no leader. It passes over a history that the region has already left.
func (n *Node) heedProof(asked backup.Request) {
	entry := asked.ProvedEntry()
	if _, feed := n.follower(); n.Leader() != 0 || feed == nil || !feed.IsGenuine(asked.Proof) || n.hasLeft(entry) {
		return
	}
	n.runner.HearOfCommit(entry)
	if err := n.following.shown.keep(entry); err != nil {
		n.log.Warn("could not save the backup follower's last entry", "error", err)
	}
}

// hasLeft reports whether the region knows already that it has forgotten an entry.
func (n *Node) hasLeft(entry consensus.Cursor) bool {
	return slices.ContainsFunc(n.backupNotes.read().Contradictions, func(c contradiction) bool {
		return c.Entry.ClusterID == entry.ClusterID && entry.Term <= c.Entry.Term && entry.Index <= c.Entry.Index
	})
}

// HeedStranger is for the request of a key that may not follow. A rollback may have made the region forget
// that it ever could, so an entry that the nodes once vouched for is looked up whoever brings it.
func (n *Node) HeedStranger(ctx context.Context, asked backup.Request) error {
	entry, genuine := backup.VouchedEntry(n.Store, asked)
	if !genuine || entry.ClusterID != n.runner.Status().ClusterID || n.hasLeft(entry) {
		return nil
	}
	if err := n.CatchUp(ctx); err != nil {
		return err
	}
	if log := n.runner.CommittedLog(ctx, 0); log.End() > 0 && errors.Is(log.Check(entry), consensus.ErrContradicted) {
		return n.Contradict(ctx, asked.ProvedEntry())
	}
	return nil
}

// checkShownEntry is a task. It notes a contradiction if the elected log lacks the entry.
func (n *Node) checkShownEntry(ctx context.Context) {
	entry := n.following.shown.read()
	if entry.Index == 0 || n.Leader() == 0 || n.CatchUp(ctx) != nil {
		return
	}
	log := n.runner.CommittedLog(ctx, 0)
	if log.End() == 0 {
		return // The node is stopping.
	}
	err := log.Check(entry)
	if errors.Is(err, consensus.ErrContradicted) {
		err = n.Contradict(ctx, entry)
	}
	if err == nil {
		n.following.shown.forget(entry)
	}
}
