package api

import (
	"context"
	"errors"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func (s *memberAPI) verdict(from *sender, signed *order.Signed, answer replica.Answer) client.Verdict {
	if answer.Err != nil {
		problem := (*client.Problem)(s.problemOf(answer.Err))
		if problem.Code == client.CodeNotCopied {
			problem.Time = answer.Receipt.Time
		}
		return client.Verdict{Problem: problem}
	}
	withheld, err := s.withholdsBalance(from, signed, answer)
	if err != nil {
		return client.Verdict{Problem: (*client.Problem)(errUnknown)}
	}
	if withheld {
		answer.Receipt.Balance = 0
	}
	receipt, err := s.receipt(signed, answer.Receipt)
	if err != nil {
		return client.Verdict{Problem: (*client.Problem)(errUnknown)}
	}
	receipt.Replayed = answer.Replayed
	receipt.BalanceWithheld = withheld
	if answer.Receipt.Refusal == ledger.Accepted {
		return client.Verdict{Receipt: receipt}
	}
	refusal := newProblem(receipt.Refusal, answer.Receipt.Refusal.Error())
	if pay, ok := signed.Body.(order.Pay); ok && !withheld && answer.Receipt.Refusal == ledger.InsufficientFunds {
		currency := s.node.Charter().Currency
		refusal.Detail = "the balance is " + currency.Format(receipt.Balance) + " and the payment is " + currency.Format(pay.Amount)
	}
	refusal.Receipt = new(receipt)
	return client.Verdict{Problem: (*client.Problem)(refusal)}
}

// withholdsBalance reports whether the sender of an order may not be told the balance on
// its receipt. Anyone can hold the order, and add a signature to it, so it takes a pass.
//
// A relayed order's is never told. A registrar's order is the treasury's, which that office
// may not read. A revoked key is owed the answers to its own orders, but it can also sign
// a copy of one that another key gave later.
func (s *memberAPI) withholdsBalance(from *sender, signed *order.Signed, answer replica.Answer) (bool, error) {
	if signed.Relayed || fromRegistrars(signed.Body.Kind()) {
		return true, nil
	}
	signers := signed.Keys()
	isSoleSigner := len(signers) == 1 && from.holds(signers[0])
	if isSoleSigner && !answer.Replayed {
		return false, nil
	}
	readers := signed.Keys() // A slice of its own, so that signers stays on the stack.
	if signed.Account == charter.Treasury {
		readers = append(readers, s.region().Treasurers...)
	}
	readers = slices.DeleteFunc(readers, func(key charter.Key) bool { return !from.holds(key) })
	if len(readers) == 0 {
		return true, nil
	}
	var may bool
	err := s.node.View(func(view *store.View) error {
		account := firstGiver(view.View, signed)
		may = slices.ContainsFunc(readers, func(key charter.Key) bool { return s.mayRead(view.View, account, key) })
		if !may && isSoleSigner {
			original, known := view.DecisionOf(signed)
			may = known && slices.Equal(original.Signers, signed.Keys())
		}
		return nil
	})
	return !may, err
}

// needsNoBooks reports whether a payment's verdict is sure to be found without a view, and so without a disk.
func needsNoBooks(signed *order.Signed, answer replica.Answer) bool {
	if answer.Err != nil {
		return !errors.Is(answer.Err, ledger.ErrIDReused)
	}
	return !answer.Replayed && len(signed.Signers) == 1 && signed.Account != charter.Treasury
}

// firstGiver returns the account for which an order was decided. That may be a purse which the order's own has replaced.
func firstGiver(view ledger.View, signed *order.Signed) ledger.Account {
	account, _ := view.Account(signed.Account)
	if len(view.OtherPurses(&account)) > 0 {
		if original, known := view.DecisionOf(signed); known {
			account, _ = view.Account(original.Order.Account)
		}
	}
	return account
}

// explainConflict says how an order differs from the one that has its id. A retry whose
// deadline came from a clock differs in nothing else, and its sender is owed the receipt.
func (s *memberAPI) explainConflict(ctx context.Context, from *sender, signed *order.Signed, conflict client.Problem) error {
	var like ledger.Decision
	var found bool
	err := s.peek(ctx, func(view *store.View) error {
		like, found = view.DecisionLike(signed)
		return nil
	})
	if err != nil {
		return errUnknown
	}
	if conflict.Differs = client.InContent; !found {
		return (*problem)(&conflict)
	}
	if err := s.node.ConfirmCopied(ctx, like.Order, like.Receipt); err != nil {
		return (*problem)(s.verdict(from, like.Order, replica.Answer{Receipt: like.Receipt, Err: err}).Problem)
	}
	verdict := s.verdict(from, like.Order, replica.Answer{Receipt: like.Receipt, Replayed: true})
	conflict.Differs, conflict.Earlier = client.InDeadline, &verdict.Receipt
	conflict.Detail = "that order was carried out under another deadline"
	if refusal := verdict.Problem; refusal != nil {
		conflict.Earlier, conflict.Detail = refusal.Receipt, refusal.Detail+" (that was its answer under another deadline)"
	}
	if conflict.Earlier == nil {
		return errUnknown
	}
	if signed.Relayed {
		conflict.Earlier.Balance, conflict.Earlier.BalanceWithheld = 0, true
	}
	return (*problem)(&conflict)
}

// fromRegistrars leaves out an enrolment, whose receipt the ledger gives no balance.
func fromRegistrars(kind order.Kind) bool {
	return order.KindOpen <= kind && kind < order.KindIssue && kind != order.KindEnrol
}

func (s *memberAPI) receipt(signed *order.Signed, r ledger.Receipt) (client.Receipt, error) {
	receipt := client.Receipt{ID: signed.ID, Time: r.Time, Balance: r.Balance}
	if r.Refusal != ledger.Accepted {
		receipt.Refusal = client.Code(r.Refusal.Code())
		return receipt, nil
	}
	if kind := signed.Body.Kind(); kind == order.KindOpen || kind == order.KindEnrol {
		receipt.Opened = s.address(charter.AccountID(r.Number))
	} else if kind == order.KindCollect {
		receipt.Collected = uint16(r.Number)
	} else if kind == order.KindSuspend {
		receipt.Suspension = uint32(r.Number)
	}
	destination, err := s.destination(signed)
	if destination != signed.Region && r.Number != ledger.NoExport {
		receipt.Export = &client.ExportID{Source: signed.Region, Destination: destination, Index: r.Number}
	}
	return receipt, err
}

// destination returns the region that an accepted order sent value to, which is
// its own unless it made an export.
func (s *memberAPI) destination(signed *order.Signed) (charter.RegionID, error) {
	switch body := signed.Body.(type) {
	case order.Pay:
		return body.To.Region, nil
	case order.LoadPurse:
		return body.Region, nil
	case order.Refund, order.SendHome:
		return s.lookUpDestination(signed)
	}
	return signed.Region, nil
}

// lookUpDestination is for orders that do not name one. It allocates, so a payment stays out of it.
func (s *memberAPI) lookUpDestination(signed *order.Signed) (region charter.RegionID, err error) {
	region = signed.Region
	err = s.node.ViewStale(func(view ledger.View) error {
		if refund, ok := signed.Body.(order.Refund); ok {
			original, _ := view.Posting(firstGiver(view, signed).ID, refund.Posting)
			region = view.RefundedTo(original).Region
		} else if account, _ := view.Account(signed.Account); account.Visitor() {
			region = account.Home.Region
		}
		return nil
	})
	return region, err
}
