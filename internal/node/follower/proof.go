package follower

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
func (t *Tracker) heedProof(asked backup.Request) {
	entry := asked.ProvedEntry()
	if _, feed := t.inForce(); t.host.Leader() != 0 || feed == nil || !feed.IsGenuine(asked.Proof) || t.hasLeft(entry) {
		return
	}
	t.runner.HearOfCommit(entry)
	if err := t.following.shown.keep(entry); err != nil {
		t.log.Warn("could not save the backup follower's last entry", "error", err)
	}
}

// hasLeft reports whether the region knows already that it has forgotten an entry.
func (t *Tracker) hasLeft(entry consensus.Cursor) bool {
	return slices.ContainsFunc(t.notebook.read().Contradictions, func(c contradiction) bool {
		return c.Entry.ClusterID == entry.ClusterID && entry.Term <= c.Entry.Term && entry.Index <= c.Entry.Index
	})
}

// HeedStranger is for the request of a key that may not follow. A rollback may have made the region forget
// that it ever could, so an entry that the nodes once vouched for is looked up whoever brings it.
func (t *Tracker) HeedStranger(ctx context.Context, asked backup.Request) error {
	entry, genuine := backup.VouchedEntry(t.replica.Store, asked)
	if !genuine || entry.ClusterID != t.runner.Status().ClusterID || t.hasLeft(entry) {
		return nil
	}
	if err := t.host.CatchUp(ctx); err != nil {
		return err
	}
	if log := t.runner.CommittedLog(ctx, 0); log.End() > 0 && errors.Is(log.Check(entry), consensus.ErrContradicted) {
		return t.Contradict(ctx, asked.ProvedEntry())
	}
	return nil
}

// CheckShownEntry is a task. It notes a contradiction if the elected log lacks the entry.
func (t *Tracker) CheckShownEntry(ctx context.Context) {
	entry := t.following.shown.read()
	if entry.Index == 0 || t.host.Leader() == 0 || t.host.CatchUp(ctx) != nil {
		return
	}
	log := t.runner.CommittedLog(ctx, 0)
	if log.End() == 0 {
		return // The node is stopping.
	}
	err := log.Check(entry)
	if errors.Is(err, consensus.ErrContradicted) {
		err = t.Contradict(ctx, entry)
	}
	if err == nil {
		t.following.shown.forget(entry)
	}
}
