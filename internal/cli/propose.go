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
		return s.propose(by, "", []payroll.Part{{ID: order.NewID(), Body: body}})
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
	waiting, err := s.waitingOrders(by)
	if err != nil {
		return s.explainUnsent(err, unsent, false, false)
	}
	if slices.ContainsFunc(waiting, func(draft *order.Signed) bool { return bytes.Equal(intention(draft.Order), intention(o)) }) {
		return usagef("the same has been proposed, and waits for a second officer. Nothing new was sent.").
			hinting(`"islandline approval list" shows it. If both are meant, give this one another memo`)
	}
	return nil
}

// partLife is short since a part is kept in no outbox: soon after its run ends, it is either in the history or void.
const partLife = 10 * time.Minute

// signParts signs orders to be sent now, or drafts to be proposed.
func (s *session) signParts(by *actor, parts []payroll.Part, asDrafts bool) (orders []*order.Signed, err error) {
	now, err := by.Time(s.patience())
	if err != nil {
		return nil, err
	}
	for _, part := range parts {
		o := orderFlags{unused: part.ID}.order(s, by, part.Body)
		o.Era, o.NotAfter = now.Era, now.Time+charter.Time(partLife.Milliseconds())
		if asDrafts {
			o.ID, o.NotAfter = part.DraftID(), now.Time+charter.Time(order.ProposalLife.Milliseconds())
		}
		signed, err := o.Sign(by.key.Secret)
		if err == nil && by.presumed {
			err = s.confirmTreasury(by, signed, false)
		}
		if err != nil {
			return nil, err
		}
		orders = append(orders, signed)
	}
	return orders, nil
}

func (s *session) propose(by *actor, title string, parts []payroll.Part) error {
	made, total, err := s.sendProposals(by, title, parts)
	if err != nil {
		return err
	}
	return s.report(fields{"proposals": made, "total": total},
		"Proposed %s, in %s. Nothing is paid until another treasurer or a registrar approves, within 7 days.\nIt waits in the console, and in \"islandline approval list\".",
		s.money(total), count(made, "proposal"))
}

// sendProposals makes as many proposals as the orders need.
func (s *session) sendProposals(by *actor, title string, parts []payroll.Part) (made int, total charter.Amount, err error) {
	drafts, err := s.signParts(by, parts, true)
	if err != nil {
		return 0, 0, err
	}
	var batches [][]byte
	for _, draft := range drafts {
		if last := len(batches) - 1; last < 0 || len(batches[last])+draft.Size() > order.MaxProposalBytes {
			batches = append(batches, nil)
		}
		batches[len(batches)-1] = draft.Append(batches[len(batches)-1])
		total += order.Commits(draft.Body)
	}
	var proposals []payroll.Part
	for i, batch := range batches {
		proposal := order.Propose{Title: strings.ToValidUTF8(fmt.Sprintf("%.30s", oneLine(title)), ""), Orders: batch}
		if len(batches) > 1 {
			proposal.Title += fmt.Sprintf(" (%d of %d)", i+1, len(batches))
		}
		proposals = append(proposals, payroll.Part{ID: order.NewID(), Body: proposal})
	}
	orders, err := s.signParts(by, proposals, false)
	if err != nil {
		return 0, 0, err
	}
	for _, result := range s.submitAll(by, orders) {
		err = worse(err, result.Err)
	}
	if err != nil {
		return 0, 0, failureOf(err).hinting(`"islandline approval list" shows what has been proposed. Nothing is paid until it is approved`)
	}
	return len(batches), total, nil
}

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
