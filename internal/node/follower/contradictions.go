package follower

import (
	"context"
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
)

// ErrContradicted means that the region signs no checkpoint, because it has forgotten
// some of its history. Another region may already hold a checkpoint that a new one would fork.
var ErrContradicted = fmt.Errorf("%w: the region has contradicted its backup follower, and certifies nothing until its operator has looked", replica.ErrNotCopied)

// Contradict takes the follower's word that the region has denied an entry which it once committed.
func (t *Tracker) Contradict(ctx context.Context, entry consensus.Cursor) error {
	clusterID := t.runner.Status().ClusterID
	if entry.ClusterID != clusterID {
		return nil // A restore has dealt with it.
	}
	if len(t.notebook.read().unaccepted(clusterID)) >= maxUnaccepted {
		return nil // The region is stopped already.
	}
	return t.addBackupNotes(ctx, Notes{Contradictions: []contradiction{{Entry: entry}}})
}

// maxUnaccepted keeps a thief of the follower's key from filling the notes.
const maxUnaccepted = 4

// AcceptContradiction takes an operator's word that the region is to go on with the history that it has.
func (t *Tracker) AcceptContradiction(ctx context.Context) error {
	notes := t.notebook.read()
	if len(notes.Contradictions) == 0 {
		return errors.New("the region has never contradicted its follower")
	}
	open := notes.unaccepted(t.runner.Status().ClusterID)
	for i := range open {
		open[i].Accepted = true
	}
	return t.addBackupNotes(ctx, Notes{Contradictions: open})
}

// IsContradicted reports whether the region has denied an entry of its follower's, and no operator has accepted that.
func (t *Tracker) IsContradicted() bool {
	notes := t.notebook.read()
	return len(notes.Contradictions) > 0 && len(notes.unaccepted(t.runner.Status().ClusterID)) > 0
}
