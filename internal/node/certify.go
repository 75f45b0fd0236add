package node

import (
	"context"
	"errors"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/follower"
	"kestrelsound.coop/islandline/internal/replica"
)

// signingAttempts allows for the keys or the statement changing while a node
// gathers signatures.
const signingAttempts = 3

// Certify returns checkpoints, signed by three nodes, that cover all that this
// node has applied of outbound streams. Signing happens only here, on demand,
// so a stream that nobody carries costs nothing.
//
// With replica.ErrNotCopied it may return earlier ones. The caller must then see that no export passes its cancel.
func (n *Node) Certify(ctx context.Context, streams ...certificate.Stream) (signed []certificate.SignedCheckpoint, err error) {
	if n.IsContradicted() {
		return nil, follower.ErrContradicted
	}
	for range signingAttempts {
		if signed, err = n.certify(ctx, streams); err == nil || errors.Is(err, replica.ErrNotCopied) {
			break
		}
	}
	if errors.Is(err, replica.ErrNotCopied) && !n.IsContradicted() {
		signed = n.copiedCheckpoints(streams)
	}
	return signed, err
}

func (n *Node) certify(ctx context.Context, streams []certificate.Stream) ([]certificate.SignedCheckpoint, error) {
	signed := make([]certificate.SignedCheckpoint, len(streams))
	var stale []*certificate.SignedCheckpoint
	var notes []certificate.Note
	for i, stream := range streams {
		checkpoint, err := n.Checkpoint(stream)
		if err != nil {
			return nil, err
		}
		if held, ok := n.certified.Load(stream); ok && held.(certificate.SignedCheckpoint).Checkpoint == checkpoint {
			signed[i] = held.(certificate.SignedCheckpoint)
			continue
		}
		signed[i].Checkpoint = checkpoint
		stale, notes = append(stale, &signed[i]), append(notes, checkpoint)
	}
	quorums, err := n.signForOthers(ctx, notes)
	if len(notes) > 0 && ctx.Err() == nil && !errors.Is(err, replica.ErrNotCopied) { // Another leader would wait as long.
		n.noteSigning(err)
	}
	if err != nil {
		return nil, err
	}
	for i, checkpoint := range stale {
		checkpoint.Quorum = quorums[i]
		n.withheld.Delete(checkpoint.Stream)
		n.certified.Store(checkpoint.Stream, *checkpoint)
	}
	return signed, nil
}

// Statement returns the region's signed statement as of now. It makes a new one
// only if something has changed that other regions need to know.
func (n *Node) Statement(ctx context.Context) ([]byte, error) {
	return n.statement(ctx, (*ledger.Ledger).StatementDue, replica.ProposeStatement())
}

// FullStatement is Statement for an auditor: it covers every order answered so far, local ones too.
func (n *Node) FullStatement(ctx context.Context) ([]byte, error) {
	isDue := func(l *ledger.Ledger) bool { return l.StatementDue() || l.HistoryUnstated() }
	return n.statement(ctx, isDue, replica.ProposeFullStatement())
}

func (n *Node) statement(ctx context.Context, isDue func(*ledger.Ledger) bool, proposal []byte) (statement []byte, err error) {
	if err := n.CatchUp(ctx); err != nil {
		return nil, err
	}
	var due bool
	if err := n.Store.Read(func(l *ledger.Ledger) { due = isDue(l) }); err != nil {
		return nil, err
	}
	if due {
		if _, err := n.runner.Propose(ctx, proposal, consensus.Urgent); err != nil {
			return nil, replica.BusyOrUnknown(err)
		}
	}
	if err := n.sealStatement(ctx); err != nil {
		return nil, err
	}
	err = n.ViewStale(func(view ledger.View) error {
		for notice := range view.NoticesOf(ledger.Statement, n.Region()) {
			statement = notice.Raw
		}
		return nil
	})
	return statement, err
}

// sealStatement gets the region's newest statement signed, and into the ledger.
func (n *Node) sealStatement(ctx context.Context) error {
	for attempt := 1; ; attempt++ {
		statement, err := n.Unsigned()
		if statement == nil {
			return err
		}
		quorums, err := n.signForOthers(ctx, []certificate.Note{statement})
		if err != nil {
			// Another node may have sealed or superseded it meanwhile.
			if attempt == signingAttempts || errors.Is(err, replica.ErrNotCopied) || n.CatchUp(ctx) != nil {
				return err
			}
			continue
		}
		if _, err := n.runner.Propose(ctx, replica.ProposeNotice(statement.Seal(quorums[0])), consensus.Urgent); err != nil {
			return replica.BusyOrUnknown(err)
		}
		return nil
	}
}
