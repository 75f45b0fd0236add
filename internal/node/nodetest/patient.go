package nodetest

import (
	"context"
	"errors"
	"io"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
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
	fit := func() bool { return p.Consensus().Ready && !p.Lagging() }
	for {
		began := time.Now()
		term := p.Consensus().Term
		wasFit := fit()
		err := call()
		unsettled := !wasFit || !fit() || p.Consensus().Term != term
		timedOut := errors.Is(err, node.ErrBusy) && time.Since(began) >= leastWait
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
	_, overBudget := errors.AsType[node.OverBudget](err)
	if overBudget || errors.Is(err, node.ErrPeerOverBudget) || errors.Is(err, node.ErrTooManyStatements) || errors.Is(err, node.ErrDiskFull) {
		return false
	}
	return errors.Is(err, node.ErrBusy) || errors.Is(err, node.ErrUnknown)
}

// Import counts each record once, whichever attempt took it in.
func (p PatientNode) Import(ctx context.Context, slice []byte) (total ledger.Counts, err error) {
	err = p.outwait(ctx, func() error {
		counts, err := p.Node.Import(ctx, slice)
		takenEarlier := total.Credited + total.Refused + total.Control + total.Waiting
		total.Add(counts)
		total.Duplicates = max(counts.Duplicates-takenEarlier, 0)
		return err
	})
	return total, err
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
func (p PatientNode) Submit(ctx context.Context, orders ...*order.Signed) []node.Answer {
	answers := make([]node.Answer, len(orders))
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
