package nodetest

import (
	"context"
	"errors"
	"io"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// leastWait is the shortest time for which a node holds a call before it gives up on it as busy.
const leastWait = time.Second

// A PatientNode is one whose calls outlast an election, which a starved machine can
// cause at any moment. It is for tests of what a call does, and not of when it gives up.
type PatientNode struct{ *node.Node }

// Patient wraps a node.
func Patient(n *node.Node) PatientNode { return PatientNode{n} }

// outwait repeats a call for as long as the node is right to put it off, and returns its
// last error. A node that had one leader throughout, and was level with it, may not say
// unknown, and may say busy only of a call that it has kept waiting.
func (p PatientNode) outwait(ctx context.Context, call func() error) error {
	fit := func() bool { return p.Consensus().Ready && !p.Lagging() && !p.Unseconded() }
	for {
		began := time.Now()
		term := p.Consensus().Term
		wasFit := fit()
		err := call()
		unsettled := !wasFit || !fit() || p.Consensus().Term != term
		timedOut := errors.Is(err, replica.ErrBusy) && time.Since(began) >= leastWait
		if !putOff(err) || !unsettled && !timedOut {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// putOff leaves out the kinds of busy that name a limit, since those are verdicts.
func putOff(err error) bool {
	_, overBudget := errors.AsType[ingress.OverBudget](err)
	if overBudget || errors.Is(err, ingress.ErrPeerOverBudget) || errors.Is(err, ingress.ErrTooManyStatements) || errors.Is(err, ingress.ErrDiskFull) {
		return false
	}
	return errors.Is(err, replica.ErrBusy) || errors.Is(err, replica.ErrUnknown)
}

// Import counts each record once, whichever attempt took it in.
func (p PatientNode) Import(ctx context.Context, slice []byte) (total ledger.Counts, err error) {
	header, _ := certificate.Peek(slice) // Import says what is wrong with it.
	var heldBefore certificate.Intervals
	unread := p.ViewStale(func(view ledger.View) error {
		heldBefore = view.Received(header.Checkpoint.Stream)
		return nil
	})
	countsWereLost := false
	err = p.outwait(ctx, func() error {
		counts, err := p.Node.Import(ctx, slice)
		countsWereLost = countsWereLost || errors.Is(err, replica.ErrUnknown)
		takenEarlier := total.Credited + total.Refused + total.Control + total.Waiting
		total.Add(counts)
		total.Duplicates = max(counts.Duplicates-takenEarlier, 0)
		return err
	})
	if err != nil || !countsWereLost {
		return total, err
	}
	err = p.ViewStale(func(view ledger.View) error {
		total = recount(view, header, &heldBefore)
		return nil
	})
	return total, errors.Join(unread, err)
}

// recount reads from the books what became of a slice's own records.
func recount(view ledger.View, slice certificate.Header, heldBefore *certificate.Intervals) (counts ledger.Counts) {
	stream := slice.Checkpoint.Stream
	held := view.Received(stream)
	for index := slice.Records.First; index < slice.Records.End; index++ {
		verdict, decided := view.Verdict(stream.Source, index)
		switch {
		case !held.Contains(index):
		case heldBefore.Contains(index):
			counts.Duplicates++
		case stream.Kind == certificate.Controls:
			counts.Control++
		case !decided:
			counts.Waiting++
		case verdict == certificate.Imported:
			counts.Credited++
		default:
			counts.Refused++
		}
	}
	return counts
}

// Notice is the node's, repeated.
func (p PatientNode) Notice(ctx context.Context, raw []byte) error {
	return p.outwait(ctx, func() error { return p.Node.Notice(ctx, raw) })
}

// Statement is the node's, repeated.
func (p PatientNode) Statement(ctx context.Context) (statement []byte, err error) {
	err = p.outwait(ctx, func() error {
		statement, err = p.Node.Statement(ctx)
		return err
	})
	return statement, err
}

// Certify is the node's, repeated.
func (p PatientNode) Certify(ctx context.Context, streams ...certificate.Stream) (signed []certificate.SignedCheckpoint, err error) {
	err = p.outwait(ctx, func() error {
		signed, err = p.Node.Certify(ctx, streams...)
		return err
	})
	return signed, err
}

// Backup is the node's, repeated. A node that puts one off has written nothing.
func (p PatientNode) Backup(ctx context.Context, to io.Writer) error {
	return p.outwait(ctx, func() error { return p.Node.Backup(ctx, to) })
}

// CatchUp is the node's, repeated.
func (p PatientNode) CatchUp(ctx context.Context) error {
	return p.outwait(ctx, func() error { return p.Node.CatchUp(ctx) })
}

// Submit sends again only the orders that were put off.
func (p PatientNode) Submit(ctx context.Context, orders ...*order.Signed) []replica.Answer {
	answers := make([]replica.Answer, len(orders))
	waiting := make([]int, len(orders))
	for at := range waiting {
		waiting[at] = at
	}
	_ = p.outwait(ctx, func() (err error) { // Each answer has its own error.
		var batch []*order.Signed
		for _, at := range waiting {
			batch = append(batch, orders[at])
		}
		var again []int
		for i, answer := range p.Node.Submit(ctx, batch...) {
			answers[waiting[i]] = answer
			if putOff(answer.Err) {
				again = append(again, waiting[i])
				err = answer.Err
			}
		}
		waiting = again
		return err
	})
	return answers
}
