package order

import (
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

const (
	// ProposalLife is how long a proposal waits for its second officer.
	ProposalLife = 7 * 24 * time.Hour
	// MaxProposalBytes bounds the orders of one proposal, and leaves room for the rest of its content.
	MaxProposalBytes = MaxBytes - 1024
)

// Propose leaves some of a treasury's orders where a second officer will find them. It moves nothing.
// From level 3 it holds just one, so that it is approved or declined whole.
//
// Each has one treasurer's signature, a deadline, and a draft's id, under which it takes two officers however small it
// is. So to approve one is to countersign and send it, and to decline one is to send it as it is, which refuses it for good.
type Propose struct {
	Title  string
	Orders []byte // a batch, as by [Signed.Append]
}

func (Propose) Kind() Kind { return KindPropose }

// Level returns the lowest level whose programs can read the proposal, and a draft that names what it has seen.
func (p Propose) Level() charter.Level {
	for draft, rest, err := Next(p.Orders); err == nil; draft, rest, err = Next(rest) {
		if !draft.Seen.IsZero() {
			return draft.Level()
		}
	}
	return charter.Level2
}

func (p Propose) append(to []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(to, p.Title), p.Orders)
}

func readPropose(r *wire.Reader) Body {
	return Propose{Title: readText(r), Orders: r.Bytes(MaxProposalBytes)}
}

// Drafts returns a proposal's orders, if each is fit to be approved in a region. It checks no signature.
func (p Propose) Drafts(network charter.NetworkID, region charter.RegionID) (drafts []*Signed, err error) {
	ids := map[ID]bool{}
	var total charter.Amount
	for rest := p.Orders; len(rest) > 0; {
		var draft *Signed
		if draft, rest, err = Next(rest); err != nil {
			return nil, err
		}
		if err := draft.CheckFor(network, region); err != nil {
			return nil, err
		}
		hasDraftsID := draft.ID == draft.ID.AsDraft(draft.Body.Kind()) && !ids[draft.ID]
		spends := draft.Account == charter.Treasury && Commits(draft.Body) != 0 && draft.Body.Kind() != KindLoadPurse
		if !spends || !hasDraftsID || draft.NotAfter == 0 || len(draft.Signers) != 1 {
			return nil, fmt.Errorf("%w: a proposal holds a treasury's spending, each order with one signature, a deadline and a draft's id of its own", ErrMalformed)
		}
		if total += Commits(draft.Body); total > charter.MaxAmount {
			return nil, fmt.Errorf("%w: a proposal is for more than any region can hold", ErrMalformed)
		}
		ids[draft.ID] = true
		drafts = append(drafts, draft)
	}
	return drafts, nil
}

// Commits returns the most that can leave an account by an order. A standing allowance commits its whole cap.
func Commits(body Body) (most charter.Amount) {
	switch body := body.(type) {
	case Pay:
		return body.Amount
	case Refund:
		return body.Amount
	case LoadPurse:
		return body.Amount
	case Standing:
		return body.Cap
	case PayMany:
		for _, share := range body.Shares { // MaxList shares of charter.MaxAmount fit.
			most += share.Amount
		}
	case PayRun:
		for _, row := range body.Rows { // So many rows might overflow, and no account can pay more than charter.MaxAmount.
			most = min(most+row.Amount, charter.MaxAmount+1)
		}
	}
	return most
}
