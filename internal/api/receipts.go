package api

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func (s *Server) verdict(signed *order.Signed, answer node.Answer) client.Verdict {
	if answer.Err != nil {
		return client.Verdict{Problem: (*client.Problem)(s.problemOf(answer.Err))}
	}
	withheld, err := s.withholdsBalance(signed, answer)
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

// withholdsBalance reports whether the sender of an order may not be told
// the balance on its receipt. A relayed order says so itself. A revoked key is owed the
// answers to its own orders, but it can also sign a copy of one that another key gave later.
// A registrar's order is the treasury's, which that office may not read.
func (s *Server) withholdsBalance(signed *order.Signed, answer node.Answer) (bool, error) {
	if signed.Relayed {
		return true, nil
	}
	if fromRegistrars(signed.Body.Kind()) {
		return true, nil
	}
	if !answer.Replayed {
		return false, nil
	}
	var may bool
	signers := signed.Keys()
	err := s.node.Store.View(func(view *store.View) error {
		account, _ := view.Account(signed.Account)
		listed := slices.ContainsFunc(signers, func(key charter.Key) bool { return s.mayRead(view.View, account, key) })
		may = listed && !view.MayBeAThiefs(account)
		if may {
			return nil
		}
		// Whoever relayed the order could have added a signature to it.
		if original, known := view.DecisionOf(signed); known && !original.Order.Relayed {
			may = slices.ContainsFunc(original.Signers, func(key charter.Key) bool { return slices.Contains(signers, key) })
		}
		return nil
	})
	return !may, err
}

// fromRegistrars leaves out an enrolment, whose receipt the ledger gives no balance.
func fromRegistrars(kind order.Kind) bool {
	return order.KindOpen <= kind && kind < order.KindIssue && kind != order.KindEnrol
}

func (s *Server) receipt(signed *order.Signed, r ledger.Receipt) (client.Receipt, error) {
	receipt := client.Receipt{ID: signed.ID, Time: r.Time, Balance: r.Balance}
	if r.Refusal != ledger.Accepted {
		receipt.Refusal = client.Code(r.Refusal.Code())
		return receipt, nil
	}
	if kind := signed.Body.Kind(); kind == order.KindOpen || kind == order.KindEnrol {
		receipt.Opened = s.address(charter.AccountID(r.Number))
	}
	destination, err := s.destination(signed)
	if destination != signed.Region {
		receipt.Export = &client.ExportID{Source: signed.Region, Destination: destination, Index: r.Number}
	}
	return receipt, err
}

// destination returns the region that an accepted order sent value to, which is
// its own unless it made an export.
func (s *Server) destination(signed *order.Signed) (region charter.RegionID, err error) {
	region = signed.Region
	switch body := signed.Body.(type) {
	case order.Pay:
		region = body.To.Region
	case order.LoadPurse:
		region = body.Region
	case order.Refund:
		err = s.node.Glance(func(view ledger.View) error {
			original, _ := view.Posting(signed.Account, body.Posting)
			region = original.Counterparty.Region
			return nil
		})
	case order.SendHome:
		err = s.node.Glance(func(view ledger.View) error {
			if account, _ := view.Account(signed.Account); account.Visitor() {
				region = account.Home.Region
			}
			return nil
		})
	}
	return region, err
}
