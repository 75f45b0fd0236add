package cli

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/payroll"
	"kestrelsound.coop/islandline/order"
)

// spendFlags belong to every command that can spend from a treasury.
type spendFlags struct {
	Propose bool       `help:"For a treasury: pay nothing yet, and leave it for a second officer to approve."`
	Order   orderFlags `embed:""`
}

const proposeHint = `add --propose, and another treasurer or a registrar approves it in the console, or with "islandline approval"`

func (f spendFlags) check(s *session, by *actor) error {
	switch {
	case !f.Propose:
		return nil
	case by.account != charter.Treasury:
		return usagef("only a treasury's spending is approved by a second officer. Nothing was sent.")
	case s.charter.TreasuryLimit == 0:
		return usagef("your charter sets no limit on a treasurer, so nothing waits for approval. Nothing was sent.").hinting(`"islandline charter --update" fetches its amendments`)
	case f.Order != orderFlags{}:
		return usagef("a proposal has its own id and deadline. Nothing was sent.").hinting("to propose the same again is safe while the first still waits")
	}
	return nil
}

// spend is sendAndReport for an order that may take two officers.
func (s *session) spend(by *actor, flags spendFlags, body order.Body, done string, args ...any) error {
	if err := flags.check(s, by); err != nil {
		return err
	}
	if flags.Order.ID == nil {
		if err := s.checkNotWaiting(by, flags.Order.order(s, by, body)); err != nil {
			return err
		}
	}
	if flags.Propose {
		return s.proposeOne(by, body)
	}
	if err := s.sendAndReport(by, flags.Order, body, done, args...); err != nil {
		return suggestProposing(err)
	}
	return nil
}

func suggestProposing(err error) *failure {
	f := failureOf(err)
	if f.Code == client.CodeNeedsApproval {
		f.hinting(proposeHint)
	}
	return f
}

// waitingOrders always asks the region, since this machine's charter may be from before the limit, or before the treasurer.
func (s *session) waitingOrders(by *actor) ([]*order.Signed, error) {
	if by.account != charter.Treasury {
		return nil, nil
	}
	waiting, err := client.WaitingOrders(s.patience(), by.Client)
	switch code := client.CodeOf(err); {
	case code == client.CodeNotFound && s.charter.TreasuryLimit == 0: // Nodes of level 1 have no proposals.
	case code == client.CodeForbidden && !slices.Contains(by.region.Treasurers, by.key.Public()): // Nor can this key pay.
	default:
		return waiting, err
	}
	return nil, nil
}

// checkNotWaiting fails if an order would be paid once now, and again when its proposal is approved.
func (s *session) checkNotWaiting(by *actor, o order.Order) error {
	unsent, err := o.With()
	if err != nil {
		return usagef("%v", err)
	}
	if err := s.readOutbox().checkNoTwin(unsent); err != nil {
		return err
	}
	return s.explainUnsent(s.checkNotProposed(by, o), unsent, false, false)
}

// checkNotProposed passes an order whose id has been decided, which is only a retry.
func (s *session) checkNotProposed(by *actor, o order.Order) error {
	if by.account != charter.Treasury || order.Commits(o.Body) == 0 {
		return nil
	}
	isSame := func(draft *order.Signed) bool { return repeats(o, draft) }
	waiting, err := s.waitingOrders(by)
	var forgotten []*order.Signed
	if err == nil && s.charter.RestoredGeneration(o.Region) != 0 && s.charter.TreasuryLimit != 0 {
		forgotten, err = client.ProposedOrders(s.patience(), by.Client, client.ProposalUnknown)
	}
	var repeat *failure
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(waiting, isSame):
		repeat = usagef("the same has been proposed, and waits for a second officer. Nothing new was sent.").
			hinting(`"islandline approval list" shows it. If both are meant, give this one another memo`)
	case slices.ContainsFunc(forgotten, isSame):
		repeat = usagef("the same was proposed before a restore, and may have been approved and paid. Nothing new was sent.").
			hinting("ask the payee. If it did not come, give this one another memo")
	default:
		return nil
	}
	if isRetry, err := s.isDecided(by, o.ID); isRetry || err != nil {
		return err
	}
	return repeat
}

// partLife is short since a part is kept in no outbox: soon after its run ends, it is either in the history or void.
const partLife = 10 * time.Minute

// signPart signs an order to be sent now, or a draft to be proposed.
func (s *session) signPart(by *actor, id order.ID, body order.Body, life time.Duration) (*order.Signed, error) {
	o, err := s.naming(by, orderFlags{}.order(s, by, body), nil)
	if err != nil {
		return nil, err
	}
	now, err := by.Time(s.patience())
	if err != nil {
		return nil, err
	}
	o.ID, o.Era, o.NotAfter = id, now.Era, now.Time+charter.Time(life.Milliseconds())
	signed, err := o.Sign(by.key.Secret)
	if err == nil && by.presumed {
		err = s.confirmTreasury(by, signed, false)
	}
	return signed, err
}

func (s *session) sendPart(by *actor, body order.Body) error {
	signed, err := s.signPart(by, order.NewID(), body, partLife)
	if err == nil {
		_, err = by.Submit(s.patience(), signed)
	}
	return err
}

// proposeOne goes through the outbox. Unlike a payroll's, the ledger would take a second proposal of the same for a new one.
func (s *session) proposeOne(by *actor, body order.Body) error {
	draft, err := s.signPart(by, order.NewDraftID(body.Kind()), body, order.ProposalLife)
	if err == nil && body.Kind() != order.KindStanding { // An allowance has no memo, and is renewed by the same order.
		err = s.explainUnsent(s.checkNotApprovedLately(by, draft), draft, false, false)
	}
	if err == nil {
		_, err = s.send(by, orderFlags{}, order.Propose{Orders: draft.Bytes()})
	}
	if err != nil && failureOf(err).exit == exitUnknown {
		return failureOf(err).hinting(`run "islandline resend"; it is never proposed twice`)
	} else if err != nil {
		return err
	}
	return s.reportProposed(1, order.Commits(body))
}

// checkNotApprovedLately is for a proposer who does not know that her first proposal was approved, since nobody tells her.
func (s *session) checkNotApprovedLately(by *actor, draft *order.Signed) error {
	all, err := client.AllProposals(s.patience(), by.Client)
	since := draft.NotAfter - charter.Time(order.ProposalLife.Milliseconds()) - payroll.Lately
	for _, listed := range all {
		if listed.State != client.ProposalApproved || listed.Made <= since || listed.Total != order.Commits(draft.Body) {
			continue
		}
		proposal, err := by.Proposal(s.patience(), listed.Number)
		if err != nil {
			return err
		}
		for _, proposed := range proposal.Orders {
			paid, err := order.Parse(proposed.Order)
			if err != nil || !repeats(draft.Order, paid) {
				continue
			}
			if isBack, err := s.hasComeBack(by, paid.ID); err != nil {
				return err
			} else if !isBack {
				return usagef("the same has been approved and paid, as proposal %d. Nothing new was sent.", listed.Number).
					hinting("if both are meant, give this one another memo")
			}
		}
	}
	return err
}

// hasComeBack reports whether an order was a payment that another region has returned.
func (s *session) hasComeBack(by *actor, id order.ID) (bool, error) {
	receipt, err := by.Order(s.patience(), by.account, id)
	if err != nil || receipt.Export == nil {
		return false, err
	}
	export, err := by.Export(s.patience(), by.account, *receipt.Export)
	return export.State == client.ExportRefunded, err
}

func repeats(o order.Order, draft *order.Signed) bool {
	return bytes.Equal(intention(draft.Order), intention(o)) || payroll.ShareARow(o.Body, draft.Body, o.Region)
}

// soleDraft returns what a proposal holds, or nil for any other order.
func soleDraft(o order.Order) *order.Signed {
	proposal, _ := o.Body.(order.Propose)
	if drafts, _ := proposal.Drafts(o.Network, o.Region); len(drafts) == 1 {
		return drafts[0]
	}
	return nil
}

// propose makes a proposal of each of a payroll's orders, so that each is approved or declined whole.
func (s *session) propose(by *actor, title string, bodies []order.Body) error {
	var total charter.Amount
	for i, body := range bodies {
		proposal := order.Propose{Title: strings.ToValidUTF8(fmt.Sprintf("%.30s", oneLine(title)), "")}
		if len(bodies) > 1 {
			proposal.Title += fmt.Sprintf(" (%d of %d)", i+1, len(bodies))
		}
		draft, err := s.signPart(by, order.NewDraftID(body.Kind()), body, order.ProposalLife)
		if err == nil {
			proposal.Orders = draft.Bytes()
			err = s.sendPart(by, proposal)
		}
		if err != nil {
			f := failureOf(err)
			if i > 0 {
				f.afterSomeSuccess()
			}
			if f.Code == client.CodeAlreadyRun {
				return f.hinting(resumeHint)
			}
			return f.hinting(`"islandline approval list" shows what has been proposed. Nothing is paid until it is approved`)
		}
		total += order.Commits(body)
	}
	return s.reportProposed(len(bodies), total)
}

func (s *session) reportProposed(made int, total charter.Amount) error {
	return s.report(fields{"proposals": made, "total": total},
		"Proposed %s, in %s. Nothing is paid until another treasurer or a registrar approves, within 7 days.\nIt waits in the console, and in \"islandline approval list\".",
		s.money(total), count(made, "proposal"))
}

// afterSomeSuccess gives a command that is partly done the only status that does not say that nothing happened.
func (f *failure) afterSomeSuccess() { f.Answer, f.exit = client.Unknown, exitUnknown }

// ordersAtOnce is few enough for one payer's share of a node's queue.
const ordersAtOnce = 256

// submitAll gives each batch the session's patience, and sends no more after one that is in doubt. Its results may be fewer than the orders.
func (s *session) submitAll(by *actor, orders []*order.Signed) (results []client.Result) {
	for batch := range slices.Chunk(orders, ordersAtOnce) {
		answered := by.SubmitBatch(s.patience(), batch)
		results = append(results, answered...)
		if slices.ContainsFunc(answered, func(r client.Result) bool { return r.Err != nil && !client.Declined(r.Err) }) {
			break
		}
	}
	return results
}

// worse keeps the first failure, unless a later one leaves doubt.
func worse(first, next error) error {
	if first == nil || next != nil && failureOf(next).exit == exitUnknown {
		return next
	}
	return first
}
