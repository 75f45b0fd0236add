package sale_test

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/sale"
	"kestrelsound.coop/islandline/order"
)

var endOfMemo = regexp.MustCompile(`#([0-9a-f]{8})$`)

// The ledger's digests depend on these ids, so they are spelt out here as the wallets wrote them.
func FuzzEarlierWalletsIDsAreThoseOfTheirJSON(f *testing.F) {
	c := chartertest.New("sale", 1).Charter
	for _, memo := range []string{"#0123abcd", `a "b" \ ü #0123abcd`, "#0123ABCD", "#0123abc", "0123abcd", "#0123abcd\n", "\xff#00000000", "##123abcd", ""} {
		f.Add(memo, int64(1250), uint32(7), uint8(len(memo)%6))
	}
	f.Fuzz(func(t *testing.T, memo string, sum int64, account uint32, n uint8) {
		amount, to, payer := charter.Amount(sum), charter.Address{Region: 1, Account: charter.AccountID(account)}, charter.Address{Region: 1, Account: 3}
		reference := strings.TrimPrefix(endOfMemo.FindString(memo), "#")
		if got := sale.NamedBy(memo); got != reference {
			t.Fatalf("%q names %q", memo, got)
		}
		quoted := strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(memo)
		digest := sha256.Sum256(fmt.Appendf(nil, `["islandline sale",%d,%d,%d,"%s","%s"]`, to.Region, to.Account, amount, quoted, reference))
		var want uint64
		if reference != "" && n < 4 {
			want = order.ID(append([]byte("sale"), digest[:]...)).Sale()
		}
		for _, id := range [][sha256.Size]byte{
			sha256.Sum256(fmt.Appendf(nil, `["islandline sale","%s","%s","%s","%s",%d]`, c.FormatAddress(to), c.Currency.Number(amount), quoted, reference, n)),
			sha256.Sum256(fmt.Appendf(nil, `["%x","%s",%d]`, digest, c.FormatAddress(payer), n)),
		} {
			o := &order.Order{Region: payer.Region, Account: payer.Account, ID: order.ID(id[:])}
			if got := sale.PaidBy(c, o, order.Pay{To: to, Amount: amount, Memo: memo}, true); got != want {
				t.Errorf("try %d at %q pays the sale %x, and not %x", n, memo, got, want)
			}
		}
	})
}

func BenchmarkAPaymentWhoseIDNamesNoSale(b *testing.B) {
	c := chartertest.New("sale", 1).Charter
	o := &order.Order{Region: 1, Account: 3, ID: order.ID{1}}
	pay := order.Pay{To: charter.Address{Region: 1, Account: 123456}, Amount: 1250, Memo: "Two loaves #0123abcd"}
	b.ReportAllocs()
	for b.Loop() {
		sale.PaidBy(c, o, pay, true)
	}
}
