package outbox

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
	"kestrelsound.coop/islandline/order"
)

// WaitingOrders always asks the region, since this machine's charter may be from before the limit, or before the treasurer.
func (b *Outbox) WaitingOrders(by *keyring.Actor) ([]*order.Signed, error) {
	if by.AccountID != charter.Treasury {
		return nil, nil
	}
	waiting, err := client.WaitingOrders(b.Patience(), by.Client)
	switch code := client.CodeOf(err); {
	case code == client.CodeNotFound && b.Charter.TreasuryLimit == 0: // Nodes of level 1 have no proposals.
	case code == client.CodeForbidden && !slices.Contains(by.Region.Treasurers, by.Key.Public()): // Nor can this key pay.
	default:
		return waiting, err
	}
	return nil, nil
}

// CheckNotWaiting fails if an order would be paid once now, and again when its proposal is approved.
func (b *Outbox) CheckNotWaiting(by *keyring.Actor, o order.Order) error {
	unsent, err := o.With()
	if err != nil {
		return failure.Usagef("%v", err)
	}
	if err := b.Read().CheckNoTwin(unsent); err != nil {
		return err
	}
	return b.ExplainUnsent(b.checkNotProposed(by, o), unsent, false, false)
}

// checkNotProposed passes an order whose id has been decided, which is only a retry.
func (b *Outbox) checkNotProposed(by *keyring.Actor, o order.Order) error {
	if by.AccountID != charter.Treasury || order.Commits(o.Body) == 0 {
		return nil
	}
	isSame := func(draft *order.Signed) bool { return repeats(o, draft) }
	waiting, err := b.WaitingOrders(by)
	var forgotten []*order.Signed
	if err == nil && b.Charter.RestoredGeneration(o.Region) != 0 && b.Charter.TreasuryLimit != 0 {
		forgotten, err = client.ProposedOrders(b.Patience(), by.Client, client.ProposalUnknown)
	}
	var repeat *failure.Error
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(waiting, isSame):
		repeat = failure.Usagef("the same has been proposed, and waits for a second officer. Nothing new was sent.").
			Hinting(`"islandline approval list" shows it. If both are meant, give this one another memo`)
	case slices.ContainsFunc(forgotten, isSame):
		repeat = failure.Usagef("the same was proposed before a restore, and may have been approved and paid. Nothing new was sent.").
			Hinting("ask the payee. If it did not come, give this one another memo")
	default:
		return nil
	}
	if isRetry, err := b.IsDecided(by, o.ID); isRetry || err != nil {
		return err
	}
	return repeat
}

// partLife is short since a part is kept in no outbox: soon after its run ends, it is either in the history or void.
const partLife = 10 * time.Minute

// signPart signs an order to be sent now, or a draft to be proposed.
func (b *Outbox) signPart(by *keyring.Actor, id order.ID, body order.Body, life time.Duration) (*order.Signed, error) {
	o, err := b.naming(by, Flags{}.Order(b.Charter.Network, by, body), nil)
	if err != nil {
		return nil, err
	}
	now, err := by.Time(b.Patience())
	if err != nil {
		return nil, err
	}
	o.ID, o.Era, o.NotAfter = id, now.Era, now.Time+charter.Time(life.Milliseconds())
	signed, err := o.Sign(by.Key.Secret)
	if err == nil && by.Presumed {
		err = b.confirmTreasury(by, signed, false)
	}
	return signed, err
}

// SendPart sends an order that is kept in no outbox.
func (b *Outbox) SendPart(by *keyring.Actor, body order.Body) error {
	return b.SendPartUnder(by, order.NewID(), body)
}

// SendPartUnder is SendPart under a new id that the caller has made.
func (b *Outbox) SendPartUnder(by *keyring.Actor, id order.ID, body order.Body) error {
	signed, err := b.signPart(by, id, body, partLife)
	if err == nil {
		_, err = by.Submit(b.Patience(), signed)
	}
	return err
}

// ProposeOne goes through the outbox. Unlike a payroll's, the ledger would take a second proposal of the same for a new one.
func (b *Outbox) ProposeOne(by *keyring.Actor, body order.Body) error {
	draft, err := b.signPart(by, order.NewDraftID(body.Kind()), body, order.ProposalLife)
	if err == nil && body.Kind() != order.KindStanding { // An allowance has no memo, and is renewed by the same order.
		err = b.ExplainUnsent(b.checkNotApprovedLately(by, draft), draft, false, false)
	}
	if err == nil {
		_, err = b.Send(by, Flags{}, order.Propose{Orders: draft.Bytes()})
	}
	if err != nil && failure.Of(err).Exit == failure.Unknown {
		return failure.Of(err).Hinting(`run "islandline resend"; it is never proposed twice`)
	}
	return err
}

// checkNotApprovedLately is for a proposer who does not know that her first proposal was approved, since nobody tells her.
func (b *Outbox) checkNotApprovedLately(by *keyring.Actor, draft *order.Signed) error {
	all, err := client.AllProposals(b.Patience(), by.Client)
	since := draft.NotAfter - charter.Time(order.ProposalLife.Milliseconds()) - payroll.Lately
	for _, listed := range all {
		if listed.State != client.ProposalApproved || listed.Made <= since || listed.Total != order.Commits(draft.Body) {
			continue
		}
		proposal, err := by.Proposal(b.Patience(), listed.Number)
		if err != nil {
			return err
		}
		for _, proposed := range proposal.Orders {
			paid, err := order.Parse(proposed.Order)
			if err != nil || !repeats(draft.Order, paid) {
				continue
			}
			if isBack, err := b.hasComeBack(by, paid.ID); err != nil {
				return err
			} else if !isBack {
				return failure.Usagef("the same has been approved and paid, as proposal %d. Nothing new was sent.", listed.Number).
					Hinting("if both are meant, give this one another memo")
			}
		}
	}
	return err
}

// hasComeBack reports whether an order was a payment that another region has returned.
func (b *Outbox) hasComeBack(by *keyring.Actor, id order.ID) (bool, error) {
	receipt, err := by.Order(b.Patience(), by.AccountID, id)
	if err != nil || receipt.Export == nil {
		return false, err
	}
	export, err := by.Export(b.Patience(), by.AccountID, *receipt.Export)
	return export.State == client.ExportRefunded, err
}

func repeats(o order.Order, draft *order.Signed) bool {
	return bytes.Equal(intention(draft.Order), intention(o)) || payroll.ShareARow(o.Body, draft.Body, o.Region)
}

// Propose makes a proposal of each of a payroll's orders, so that each is approved or declined whole.
func (b *Outbox) Propose(by *keyring.Actor, title string, bodies []order.Body) (total charter.Amount, _ error) {
	advance, finish := b.Progress("Proposing")
	defer finish()
	for i, body := range bodies {
		advance(uint64(i), uint64(len(bodies)))
		proposal := order.Propose{Title: strings.ToValidUTF8(fmt.Sprintf("%.30s", describe.OneLine(title)), "")}
		if len(bodies) > 1 {
			proposal.Title += fmt.Sprintf(" (%d of %d)", i+1, len(bodies))
		}
		draft, err := b.signPart(by, order.NewDraftID(body.Kind()), body, order.ProposalLife)
		if err == nil {
			proposal.Orders = draft.Bytes()
			err = b.SendPart(by, proposal)
		}
		if err != nil {
			f := failure.Of(err)
			if i > 0 {
				f.AfterSomeSuccess()
			}
			if f.Code == client.CodeAlreadyRun {
				return total, f.Hinting(ResumeHint)
			}
			return total, f.Hinting(`"islandline approval list" shows what has been proposed. Nothing is paid until it is approved`)
		}
		total += order.Commits(body)
	}
	return total, nil
}

// ordersAtOnce is few enough for one payer's share of a node's queue.
const ordersAtOnce = 256

// SubmitAll gives each batch the office's patience, and sends no more after one that is in doubt. Its results may be fewer than the orders.
func (b *Outbox) SubmitAll(by *keyring.Actor, orders []*order.Signed) (results []client.Result) {
	for batch := range slices.Chunk(orders, ordersAtOnce) {
		answered := by.SubmitBatch(b.Patience(), batch)
		results = append(results, answered...)
		if slices.ContainsFunc(answered, func(r client.Result) bool { return r.Err != nil && !client.Declined(r.Err) }) {
			break
		}
	}
	return results
}

// ProposeHint goes with a refusal for want of a second officer.
const ProposeHint = `add --propose, and another treasurer or a registrar approves it in the console, or with "islandline approval"`

// SuggestProposing adds that hint where it fits.
func SuggestProposing(err error) *failure.Error {
	f := failure.Of(err)
	if f.Code == client.CodeNeedsApproval {
		f.Hinting(ProposeHint)
	}
	return f
}
