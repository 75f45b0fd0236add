package audit_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// Level 3 files no sale for the first wallet's fifth try, just as earlier levels filed none for any.
func TestASaleThatTheFirstWalletPaidUnfiledIsNotPaidFromTheOtherAccount(t *testing.T) {
	if knownbug.StillFails(t, "an-unfiled-sale-is-paid-again-from-the-other-account", `have \[45 100 130\], want \[60 100 115\]\nFAIL`) {
		return
	}
	d := beforeDisasterIn(t, ledgertest.NewAtLevel3(2))
	d.ada.Order(order.LoadPurse{Region: d.holm.ID, Amount: 40})
	d.Settle()
	pay := order.Pay{To: d.cai.Address(), Amount: 15, Memo: "Fish #0badcafe"}
	fifth := sha256.Sum256(fmt.Appendf(nil, `["islandline sale",%q,%q,%q,"0badcafe",4]`, d.Charter.FormatAddress(pay.To), d.Charter.Currency.Number(15), pay.Memo))
	payment := d.skerry.Sign(d.ada.Account, pay).Order
	payment.ID = order.ID(fifth[:])
	signed, _ := payment.Sign(d.ada.Secret)
	if receipt, _, err := d.skerry.Submit(signed); err != nil || receipt.Refusal != ledger.Accepted {
		t.Fatal(receipt, err)
	}
	d.Settle()
	d.holm.CloseVolume(d.holm.OpenVolume())
	d.skerry.Activate()
	d.holm.Activate()

	_, fromPurse := d.phonesOf(d.ada.In(d.holm), pay.To)
	fromPurse()
	d.endsWithPurse(85, 100, 115)
}
