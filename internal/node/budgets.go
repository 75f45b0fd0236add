package node

import (
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/budget"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// Every replica charges every order as it applies it, by the log's elapsed time, so it
// is no use to try another node. The count is kept beside the ledger (usage.go),
// and only the node that is offered an order acts on it.

// An OverBudget is an ErrBusy for one key, which has written too much lately, or for a
// purse whose home region's purses together have.
type OverBudget struct {
	// Wait is how long the key must wait, unless registrars raise the budget.
	Wait time.Duration
}

func (OverBudget) Error() string {
	return "this key has used up its share of the account's budget, or a region's purses have used up theirs"
}
func (OverBudget) Unwrap() error { return ErrBusy }

// applyOrder charges an order's signer for what it wrote. A replay or a rejection
// writes nothing, and anyone could have sent it.
func (r *Replica) applyOrder(l *ledger.Ledger, now charter.Time, signed *order.Signed) (answer Answer) {
	var key charter.Key
	if len(signed.Signers) == 1 {
		key = signed.Signers[0].Key
	} else if l.Entitled(signed) == nil {
		key, _ = r.readiestSigner(l, now, signed) // Afterwards it may have revoked itself.
	}
	before := l.Written()
	sentBefore := l.Sent()
	answer.Receipt, answer.Replayed, answer.Err = l.Apply(now, signed)
	if answer.Err != nil || answer.Replayed {
		return answer
	}
	share := budget.Refused
	if answer.Receipt.Refusal == ledger.Accepted {
		share = budget.Accepted
	}
	if set, ok := signed.Body.(order.SetBudget); ok && share == budget.Accepted {
		r.budgets.SetTimes(set.Account, int(set.Times))
	}
	if recovery, ok := signed.Body.(order.Recover); ok && share == budget.Accepted {
		r.budgets.Forgive(recovery.Account)
	}
	cost := l.Written() - before
	if l.Sent() != sentBefore {
		cost *= weightAbroad(l, signed.Account)
	}
	r.chargePool(l, signed, share, l.Written()-before)
	r.budgets.Charge(signerOf(l, signed, key), share, cost)
	return answer
}

func signerOf(l *ledger.Ledger, signed *order.Signed, key charter.Key) budget.Signer {
	_, pooled := poolOf(l, signed.Account)
	return budget.Signer{Account: signed.Account, Key: key, Times: l.Budget(signed.Account), Pooled: pooled, Level1: !l.Activated()}
}

// readiestSigner returns the entitled signer with the shortest wait, so that one who
// is over budget holds up nothing that others have signed too.
func (r *Replica) readiestSigner(l *ledger.Ledger, now charter.Time, signed *order.Signed) (readiest charter.Key, least time.Duration) {
	for i, key := range l.EntitledSigners(signed) {
		if wait := r.waitOf(l, now, signed, key); i == 0 || wait < least {
			readiest = key
			least = wait
		}
	}
	return readiest, least
}

// waitOf asks for room in both shares, since the order's fate is not known yet. A
// covered payment's is, so no run of refusals holds one up.
func (r *Replica) waitOf(l *ledger.Ledger, now charter.Time, signed *order.Signed, key charter.Key) time.Duration {
	signer := signerOf(l, signed, key)
	if signed.Body.Kind() == order.KindAddKey {
		return r.budgets.WaitForKey(signer)
	}
	accepted := r.budgets.Wait(signer, budget.Accepted)
	refused := r.budgets.Wait(signer, budget.Refused)
	if l.LacksApproval(now, signed) {
		return max(accepted, refused) // It is not covered, whatever the balance.
	}
	if signed.Relayed {
		// A wait uses no id up, so the bearer could ask again and again whether it is covered.
		return max(accepted, refused)
	}
	if refused > accepted && !l.Covers(now, &signed.Order) {
		return refused
	}
	return accepted
}

// hasSpent reports whether an entitled order may have to wait. It looks at no balance.
func (r *Replica) hasSpent(l *ledger.Ledger, signed *order.Signed) bool {
	if r.poolWait(l, signed.Account) > 0 {
		return true
	}
	return slices.ContainsFunc(l.EntitledSigners(signed), func(key charter.Key) bool {
		signer := signerOf(l, signed, key)
		if signed.Body.Kind() == order.KindAddKey {
			return r.budgets.WaitForKey(signer) > 0
		}
		return r.budgets.Wait(signer, budget.Accepted) > 0 || r.budgets.Wait(signer, budget.Refused) > 0
	})
}

// turnAwayOverBudget comes after vet, which has answered forgeries and retries.
func (n *Node) turnAwayOverBudget(orders []*order.Signed, tickets []ticket, answers []Answer) {
	for i, signed := range orders {
		if tickets[i].spent && answers[i].Err == nil && !answers[i].Replayed {
			tickets[i].effect, answers[i].Err = n.checkBudget(signed)
		}
	}
}

// checkBudget returns an OverBudget if the order must wait. If it goes on only because
// it protects an account, or by a reserve, its effect is returned.
func (n *Node) checkBudget(signed *order.Signed) (effect string, err error) {
	now := n.Now()
	if signed.Era.EndedBefore(n.Era()) {
		now = signed.NotAfter + 1 // It will be refused, so it is neither covered nor a protection.
	}
	var wait time.Duration
	var goesHome, reserved bool
	err = n.Store.Read(func(l *ledger.Ledger) {
		_, wait = n.readiestSigner(l, now, signed)
		reserved = wait == 0 && n.reserveTakes(l, signed)
		wait = max(wait, n.poolWait(l, signed.Account))
		goesHome = l.SendsPurseHome(now, &signed.Order)
	})
	if err != nil {
		return "", ErrBusy
	}
	if wait == 0 {
		return "", nil
	}
	if reserved {
		return fmt.Sprintf("%d draws on the reserve", signed.Account), nil
	}
	err = n.Glance(func(view ledger.View) error {
		if goesHome || view.Protects(now, &signed.Order) {
			effect = effectOf(signed)
		}
		return nil
	})
	switch {
	case err != nil:
		return "", ErrBusy
	case effect == "":
		n.counts.overBudget.Add(1)
		return "", OverBudget{wait}
	}
	return effect, nil
}

// effectOf is the same for orders that ask the same under different ids.
func effectOf(signed *order.Signed) string {
	return fmt.Sprintf("%d %T %[2]v", signed.Account, signed.Body)
}

// budgetAlarms names the few who have used most, which is enough to begin with.
func (n *Node) budgetAlarms(view ledger.View, raise func(code, format string, args ...any)) {
	spenders := n.budgets.Spenders()
	for _, spender := range spenders[:min(len(spenders), mostWriters)] {
		account, _ := view.Account(spender.Account)
		if spender.Account == charter.Treasury {
			account.Name = "officer " + spender.Officer.String()
		}
		address := n.Charter().FormatAddress(charter.Address{Region: n.region, Account: spender.Account})
		raise("over_budget", "%s (%q) has used %.0f%% of its budget for writing", address, account.Name, 100*spender.Used)
	}
}
