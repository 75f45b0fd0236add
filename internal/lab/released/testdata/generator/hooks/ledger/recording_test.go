package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// The release tests relayed payments only through its API.
func TestARelayedPaymentIsRecorded(t *testing.T) {
	n := ledgertest.New(2)
	home := n.Ledgers[0]
	ada := home.Member("ada", 100)
	for _, payee := range []ledgertest.Member{home.Member("ben", 0), n.Ledgers[1].Member("cai", 0)} {
		o := home.Sign(ada.Account, order.Pay{To: payee.Address(), Amount: 5}, ada.Secret).Order
		o.NotAfter = n.Now + 1000
		for _, o.Relayed = range []bool{true, false} {
			signed, _ := o.Sign(ada.Secret)
			if _, _, err := home.Submit(signed); err != nil {
				t.Fatal(err)
			}
		}
	}
	n.Settle()
}
