package node

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/schedule"
)

// Notice takes in an amendment or a statement.
func (n *Node) Notice(ctx context.Context, raw []byte) error {
	err := n.awaitNotice(ctx, raw)
	if mayBeBehind(err) {
		if err := n.CatchUp(ctx); err != nil {
			return err
		}
		err = n.awaitNotice(ctx, raw)
	}
	return err
}

func (n *Node) awaitNotice(ctx context.Context, raw []byte) error {
	if n.statementLimits.isOver(time.Now(), raw) {
		return ErrTooManyStatements
	}
	verdict := make(chan error, 1)
	propose := func(proposal []byte, lane consensus.Lane, done func(any, error)) {
		if n.statementLimits.allow(time.Now(), raw) {
			n.runner.Submit(proposal, lane, done)
		} else {
			done(nil, ErrTooManyStatements)
		}
	}
	offer := func() { n.OfferNotice(raw, propose, func(err error) { verdict <- err }) }
	if n.Cores.Do(ctx, schedule.Job{Class: schedule.Import}, offer) != nil {
		return ErrBusy
	}
	select {
	case err := <-verdict:
		return err
	case <-ctx.Done():
		return ErrUnknown
	}
}

// A Proposer puts a proposal to the log, and calls done once.
type Proposer func(proposal []byte, lane consensus.Lane, done func(result any, err error))

// OfferNotice proposes a notice, unless it is held or already on its way from
// this node, and gives done the verdict. Every courier brings the same notices,
// and they take the payments' lane, so each copy would cost a payment its place.
func (r *Replica) OfferNotice(raw []byte, propose Proposer, done func(error)) {
	if news, err := r.isNews(raw); !news {
		done(err)
		return
	}
	notice := string(raw)
	if first := r.offers.join(notice, done); !first {
		return
	}
	proposal := r.WithEntropy(ProposeNotice(raw))
	if switchesLevel(raw) {
		proposal = ProposeActivation(proposal)
	}
	propose(proposal, laneOfNotice(raw), func(result any, err error) {
		if consensus.Failure(err) != nil {
			r.offers.answer(notice, busyOrUnknown(err))
		} else {
			r.offers.answer(notice, skipped(result.(Noticed).Err))
		}
	})
}

// A statement about 39 peers is some 5 KiB, unless it lists very many gaps.
const ordinaryStatementBytes = 16 << 10

// laneOfNotice keeps long statements, of which a peer may send any number, from
// holding up payments.
func laneOfNotice(raw []byte) consensus.Lane {
	if (certificate.IsNotice(raw) || certificate.IsLine(raw)) && len(raw) > ordinaryStatementBytes {
		return consensus.Bulk
	}
	return consensus.Urgent
}

// isNews verifies a notice, and reports whether the ledger lacks it.
func (r *Replica) isNews(raw []byte) (news bool, err error) {
	if charter.IsAmendment(raw) {
		return r.isNewAmendment(raw)
	}
	network := r.Charter()
	if certificate.IsLine(raw) {
		return r.isNewLine(network, raw)
	}
	note, err := certificate.OpenNotice(network, raw)
	if err != nil {
		return false, skipped(err)
	}
	notice := ledger.NoticeOf(note, raw)
	err = r.Glance(func(view ledger.View) error {
		news = !view.Holds(notice) && !notice.Outdated(network)
		return nil
	})
	return news, err
}

func (r *Replica) isNewLine(network *charter.Charter, raw []byte) (news bool, err error) {
	_, line, err := ledger.OpenLine(network, r.region, raw)
	if err != nil {
		return false, skipped(err)
	}
	err = r.Glance(func(view ledger.View) error {
		news = !view.HoldsLine(line) && !line.Outdated(network)
		return nil
	})
	return news, err
}

// isNewAmendment counts the first rival of a number as news, so that every
// replica keeps it.
func (r *Replica) isNewAmendment(raw []byte) (news bool, err error) {
	_, verdict := r.Charter().Amend(raw)
	switch {
	case errors.Is(verdict, charter.ErrAlreadyAmended):
		return false, nil
	case !errors.Is(verdict, charter.ErrForked):
		return verdict == nil, skipped(verdict)
	}
	rival, _ := charter.ReadAmendment(raw) // Amend has read it once.
	if rival.NeedsLevel() > r.Level() {
		return false, skipped(verdict) // Its activations have not been checked, so it must not activate this region.
	}
	err = r.Glance(func(view ledger.View) error {
		news = !view.HoldsRival(rival.Number)
		return nil
	})
	return news, cmp.Or(err, skipped(verdict))
}

// offers holds those who wait for each notice that is on its way.
type offers struct {
	mu      sync.Mutex
	waiting map[string][]func(error)
}

func (o *offers) join(notice string, done func(error)) (first bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.waiting == nil {
		o.waiting = map[string][]func(error){}
	}
	o.waiting[notice] = append(o.waiting[notice], done)
	return len(o.waiting[notice]) == 1
}

func (o *offers) answer(notice string, verdict error) {
	o.mu.Lock()
	waiting := o.waiting[notice]
	delete(o.waiting, notice)
	o.mu.Unlock()
	for _, done := range waiting {
		done(verdict)
	}
}
