package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// A landing is a random backlog, and all that happens at its destination meanwhile.
type landing struct {
	*rand.Rand
	*story
	paying, cancelling *certificatetest.Source
	payees             []charter.AccountID
	rarity             int // of each oddity
	// told is what each step came to.
	told []string
	seen map[string]bool
}

func TestOrdinaryImportsLeaveTheBooksAsIfEachWereDecidedAlone(t *testing.T) {
	t.Parallel()
	seen := map[string]bool{}
	for seed := range uint64(24) {
		together, alone := land(t, seed, false, seen), land(t, seed, true, seen)
		for step := range together {
			if together[step] != alone[step] {
				t.Fatalf("seed %d, step %d: together they gave\n%s\nand one by one\n%s", seed, step, together[step], alone[step])
			}
		}
	}
	for _, wanted := range []any{
		certificate.Imported, certificate.UnknownPayee, certificate.ClosedPayee, certificate.TooLate, certificate.Cancelled,
		certificate.Overflow, certificate.AlreadyPaid, ledger.Corrected, ledger.MovedIn, "waiting", "duplicate", "retired",
	} {
		if !seen[fmt.Sprint(wanted)] {
			t.Errorf("no backlog had a case of %v", wanted)
		}
	}
}

func land(t *testing.T, seed uint64, oneByOne bool, seen map[string]bool) []string {
	network := ledgertest.NewDrawing(3, 2)
	if seed%4 == 3 {
		network = ledgertest.NewAtLevel3(3)
	}
	b := &landing{Rand: rand.New(rand.NewPCG(seed, 0)), story: tellOf(t, network), rarity: []int{12, 60, 2000}[seed%3], seen: seen}
	b.paying = certificatetest.NewSource(network.Network, b.skerry.ID, b.holm.ID, exports)
	b.cancelling = certificatetest.NewSource(network.Network, b.skerry.ID, b.holm.ID, control)
	b.payees = []charter.AccountID{charter.Treasury, b.cai.Account}
	for i := range 10 {
		b.payees = append(b.payees, b.holm.Member(fmt.Sprint("payee ", i), 0).Account)
	}
	if oneByOne {
		ledger.CreditOneByOne(b.holm.Ledger)
	}
	for range 10 {
		b.meanwhile()
		b.arrive()
	}
	for index := range b.paying.Size() {
		if verdict, decided := b.holm.View.Verdict(b.skerry.ID, index); decided {
			seen[verdict.String()] = true
		}
	}
	for _, event := range b.holm.Books.Events {
		seen[event.Posting.Kind.String()] = true
	}
	return b.told
}

func (b *landing) payee() charter.AccountID { return b.payees[b.IntN(len(b.payees))] }

func (b *landing) meanwhile() {
	switch b.IntN(10) {
	case 0:
		b.holm.AsRegistrars(order.Close{Account: b.payee()})
	case 1:
		b.holm.AsRegistrars(order.Freeze{Account: b.payee(), Frozen: true})
	case 2:
		ledger.Indebt(b.holm.Ledger, b.payee(), charter.Amount(1+b.IntN(5000)))
	case 3, 4:
		b.holm.AsTrustees(order.SetCap{Source: b.skerry.ID, Cap: charter.Amount(b.IntN(3) * b.IntN(100_000))})
	case 5:
		if b.IntN(8) == 0 {
			ledger.FillHoldings(b.holm.Ledger, charter.Amount(b.IntN(20_000)))
		}
	}
	for b.holm.Releasable() {
		b.note(b.holm.Release(b.Now))
	}
}

// arrive brings new exports with some that came before, and their cancels before or after them.
func (b *landing) arrive() {
	first, cancels := b.paying.Size()-b.Uint64N(min(b.paying.Size(), 20)+1), b.cancelling.Size()
	for range 1 + b.IntN(3*certificate.MaxJudged/2) {
		export := b.export()
		if b.paying.Export(export); b.IntN(b.rarity) == 0 {
			b.cancelling.Control(certificate.CancelRequest{Index: b.paying.Size() - 1, Amount: export.Amount, Root: b.paying.Head().Root})
		}
	}
	cargo := [][]byte{b.paying.Slice(first, b.paying.Size())}
	if cancels < b.cancelling.Size() {
		cargo = append(cargo, b.cancelling.Slice(cancels, b.cancelling.Size()))
	}
	for _, i := range b.Perm(len(cargo)) {
		b.note(b.holm.Take(cargo[i]))
	}
	for account := range b.holm.View.Accounts() {
		if b.seen["retired"] = b.seen["retired"] || account.Retired; account.Visitor() && b.IntN(4) == 0 {
			b.payees = append(b.payees, account.ID)
		}
	}
}

func (b *landing) export() certificate.Export {
	e := certificate.Export{Payer: b.ada.Account, Payee: b.payee(), Amount: charter.Amount(1 + b.IntN(100)), Made: b.Now}
	e.Memo = []string{"", "", "eggs", strings.Repeat("x", 126+b.IntN(3))}[b.IntN(3+b.IntN(2)*b.IntN(2)*b.IntN(2))]
	switch b.IntN(8 * b.rarity) {
	case 0:
		e.Payee = charter.AccountID(b.Uint32())
	case 1:
		e.DeliverBy = b.Now + charter.Time(b.IntN(3)-1)
	case 2:
		e.Sale, e.Amount = 1, 1
	case 3: // Other keys found another purse, which retires the last.
		keys := []charter.Key{[]ledgertest.Member{b.ada, b.ben}[b.IntN(2)].Secret.Key()}
		return certificatetest.FoundingLoad(b.skerry.ID, certificate.Export{Payer: e.Payer, Amount: e.Amount, Purpose: certificate.Purse, Keys: keys, KeysAsOf: b.paying.Size()})
	case 4:
		e.Amount = charter.MaxAmount >> b.IntN(8)
	case 5:
		e.Purpose = certificate.Homecoming
	}
	return e
}

func (b *landing) note(counts ledger.Counts, err error) {
	if err != nil {
		b.Fatal(err)
	}
	b.holm.Flush()
	b.seen["waiting"] = b.seen["waiting"] || counts.Waiting > 0
	b.seen["duplicate"] = b.seen["duplicate"] || counts.Duplicates > 0
	b.told = append(b.told, fmt.Sprintf("%+v %x %v", counts, b.holm.Books.Digest(), b.holm.Balances()))
}
