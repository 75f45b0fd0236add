package roll

import (
	"context"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// restoredBooks have no account left.
type restoredBooks struct {
	Books
	spent map[charter.AccountID]charter.Amount
}

func (b restoredBooks) State(context.Context) (State, error)           { return State{Spent: b.spent}, nil }
func (restoredBooks) Waiting(context.Context) ([]*order.Signed, error) { return nil, nil }
func (restoredBooks) Accounts(context.Context, func(Account)) error    { return nil }

func TestWhatForgottenAccountsSpentIsDeductedOnce(t *testing.T) {
	network := chartertest.New("roll", 2).Charter
	at := func(region charter.RegionID, account charter.AccountID) string {
		return network.FormatAddress(charter.Address{Region: region, Account: account})
	}
	addresses := strings.NewReplacer("FIRST", at(1, 7), "SECOND", at(1, 8), "IDLE", at(1, 9), "ABROAD", at(2, 7))
	books := restoredBooks{spent: map[charter.AccountID]charter.Amount{7: 60_00, 8: 35_00}}
	for _, c := range []struct {
		ada, bo     string
		total, owed charter.Amount
		faults      int
	}{
		{"FIRST", "SECOND", 40_00, 5_00, 0},
		{"FIRST SECOND", "IDLE", 35_00, 0, 0},
		{"FIRST", "FIRST", 70_00, 0, 1},
		{"ABROAD", "typo", 130_00, 0, 2},
	} {
		file := addresses.Replace("number,name,balance,Forgotten address\n1,Ada,100," + c.ada + "\n2,Bo,30," + c.bo)
		r, err := Read([]byte(file), network, network.Region(1))
		if err != nil {
			t.Fatal(err)
		}
		plan, err := r.Plan(t.Context(), books, Request{Step: client.RollPreview})
		if err != nil || plan.Total != c.total || plan.Owed != c.owed || len(plan.Faults) != c.faults {
			t.Errorf("%q and %q give %+v, %v", c.ada, c.bo, plan, err)
		}
	}
}
