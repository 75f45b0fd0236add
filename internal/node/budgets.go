package node

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
)

// budgetAlarms names the few who have used most, which is enough to begin with.
func (n *Node) budgetAlarms(view ledger.View, raise func(code, format string, args ...any)) {
	spenders := n.Budgets.AccountSpenders()
	for _, spender := range spenders[:min(len(spenders), replica.MostWriters)] {
		account, _ := view.Account(spender.Account)
		if spender.Account == charter.Treasury {
			account.Name = "officer " + spender.Officer.String()
		}
		address := n.Charter().FormatAddress(charter.Address{Region: n.Region(), Account: spender.Account})
		raise("over_budget", "%s (%q) has used %.0f%% of its budget for writing", address, account.Name, 100*spender.Used)
	}
}

func (n *Node) peerBudgetAlarms(raise func(code, format string, args ...any)) {
	held := n.Charter()
	for _, region := range n.Budgets.CargoSpenders(held) {
		raise("over_budget", "cargo from %s has used most of that region's budget for writing here", held.RegionName(region))
	}
}

func (n *Node) purseBudgetAlarms(raise func(code, format string, args ...any)) {
	held := n.Charter()
	for _, region := range n.Budgets.PoolSpenders(held) {
		raise("over_budget", "the purses of members of %s have used most of the budget that they share", held.RegionName(region))
	}
}
