package replica

import (
	"cmp"
	"errors"
	"sync"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
)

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
	if level, switches := switchesLevel(raw); switches {
		proposal = ProposeActivation(level, proposal)
	}
	propose(proposal, laneOfNotice(raw), func(result any, err error) {
		if consensus.Failure(err) != nil {
			r.offers.answer(notice, BusyOrUnknown(err))
		} else {
			r.offers.answer(notice, Skipped(result.(Noticed).Err))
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
	if charter.IsSwap(raw) {
		return r.isNewSwap(raw)
	}
	network := r.Charter()
	if certificate.IsLine(raw) {
		return r.isNewLine(network, raw)
	}
	note, err := certificate.OpenNotice(network, raw)
	if err != nil {
		return false, Skipped(err)
	}
	notice := ledger.NoticeOf(note, raw)
	err = r.ViewStale(func(view ledger.View) error {
		news = !view.Holds(notice) && !notice.Outdated(network)
		return nil
	})
	return news, err
}

func (r *Replica) isNewLine(network *charter.Charter, raw []byte) (news bool, err error) {
	_, line, err := ledger.OpenLine(network, r.region, raw)
	if err != nil {
		return false, Skipped(err)
	}
	err = r.ViewStale(func(view ledger.View) error {
		news = !view.HoldsLine(line) && !line.Outdated(network)
		return nil
	})
	return news, err
}

// isNewAmendment counts the first rival of a number as news, so that every
// replica keeps it.
func (r *Replica) isNewAmendment(raw []byte) (news bool, err error) {
	amended, verdict := r.Charter().Amend(raw)
	if verdict == nil && amended.Displaced() != nil {
		verdict = r.ViewStale(func(view ledger.View) error { return view.CheckDisplacement(amended) })
	}
	switch {
	case errors.Is(verdict, charter.ErrAlreadyAmended):
		return false, nil
	case !errors.Is(verdict, charter.ErrForked):
		return verdict == nil, Skipped(verdict)
	}
	rival, _ := charter.ReadAmendment(raw) // Amend has read it once.
	if rival.NeedsLevel() > r.Level() {
		return false, Skipped(verdict) // Its activations have not been checked, so it must not activate this region.
	}
	err = r.ViewStale(func(view ledger.View) error {
		news = !view.HoldsRival(rival.Number)
		return nil
	})
	return news, cmp.Or(err, Skipped(verdict))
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

// Amendments returns the amendments that this replica has applied, in order.
func (r *Replica) Amendments() (amendments [][]byte) {
	_ = r.ViewStale(func(view ledger.View) error { // A stopped store has none to give.
		for notice := range view.NoticesOf(ledger.Amendment, 0) {
			amendments = append(amendments, notice.Raw)
		}
		return nil
	})
	return amendments
}
