package audit_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// forge has the keys of one region certify records, beyond a gap so that they contradict nothing.
func (d *disaster) forge(from, to *ledgertest.Region, kind certificate.Kind, at uint64, leaves ...[]byte) {
	d.Helper()
	var stream certificate.Memory
	for _, leaf := range append(slices.Repeat(leaves[:1], int(at)), leaves...) {
		stream.Append(leaf)
	}
	checkpoint := certificate.Checkpoint{Network: d.Charter.Network, Stream: from.Stream(to.ID, kind), Head: stream.Head()}
	signed := certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: d.Quorum(from.ID, checkpoint)}
	raw, _, err := certificate.CutSlice(&stream, signed, certificate.Interval{First: at, End: checkpoint.Size})
	if err != nil {
		d.Fatal(err)
	}
	if _, err := to.Take(raw); err != nil {
		d.Fatal(err)
	}
}

func TestTheCorrectionForALoadThatNoLedgerWouldMakeIsCarriedOut(t *testing.T) {
	d := beforeDisaster(t)
	load := certificate.Export{Payer: 4242, Amount: 1, Purpose: certificate.Purse, Keys: []charter.Key{{1}}, Home: d.cai.Address()}
	d.forge(d.skerry, d.holm, certificate.Exports, 0, load.AppendLeaf(nil))
	d.recover(d.skerry, d.skerry.Books)
	d.ends(100, 100, 100)
}

// recklessTrustees sign reconciliations whose every field is one of a few awkward values.
type recklessTrustees struct{ *rand.Rand }

func oneOf[Value any](r recklessTrustees, values ...Value) Value { return values[r.IntN(len(values))] }

func (r recklessTrustees) account() charter.AccountID {
	return oneOf[charter.AccountID](r, 0, 1, 2, 3, 4, 5, 4242, charter.MaxAccounts+1, charter.MaxAccounts+4, math.MaxUint32)
}

func (r recklessTrustees) amount() charter.Amount {
	return oneOf[charter.Amount](r, 1, 1, 7, 7, 30, 30, 100, 100, 101, 1000, charter.MaxAmount/3, charter.MaxAmount)
}

func (r recklessTrustees) home() charter.Address {
	if r.IntN(2) == 0 {
		return charter.Address{}
	}
	return charter.Address{Region: oneOf[charter.RegionID](r, 1, 2, 2, 3, 9), Account: r.account()}
}

func (r recklessTrustees) reconciliation() order.Reconcile {
	reconcile := order.Reconcile{Reason: fmt.Sprint(r.Uint64())}
	if r.IntN(4) == 0 {
		reconcile.Loss = r.amount() * oneOf[charter.Amount](r, 1, -1)
	}
	for range oneOf(r, 0, 0, 0, 1, 2) {
		change := r.amount() * oneOf[charter.Amount](r, 1, -1)
		reconcile.Corrections = append(reconcile.Corrections, order.Correction{Account: r.account(), Amount: change})
	}
	for range r.IntN(4) {
		reconcile.Exports = append(reconcile.Exports, order.ExportCorrection{
			Remedy: order.Remedy(1 + r.IntN(int(order.UndoRefund))), Peer: oneOf[charter.RegionID](r, 2, 2, 2, 3, 3, 3, 3, 1), Generation: 1,
			Index: r.Uint64N(8), Mark: r.Uint64N(4), Payer: r.account(), Payee: r.account(), Amount: r.amount(),
			Purpose: uint8(r.IntN(int(certificate.Refund) + 1)), Ref: r.Uint64N(3), PayerHome: r.home(),
			PayeeHome: r.home(), Spent: oneOf(r, 0, r.amount()),
		})
	}
	return reconcile
}

// An entry that panics is committed, and so would stop every node, and every replay.
func TestNoReconciliationThatTheTrusteesSignBreaksTheBooks(t *testing.T) {
	carriedOut := map[[2]uint8]bool{}
	for seed := range uint64(30) {
		d := &disaster{T: t, Network: ledgertest.New(3)}
		skerry, holm := d.Ledgers[0], d.Ledgers[1]
		ada, cai := skerry.Member("ada", 100), holm.Member("cai", 100)
		ada.Order(order.Standing{Region: holm.ID, Cap: 50, Low: 5, High: 10})
		cai.Order(order.Standing{Region: skerry.ID, Cap: 50, Low: 5, High: 10})
		d.Settle()
		ada.Pay(cai, 9) // It is stranded, and so comes back to repay any debt.
		restart := d.restore(skerry, skerry.Books)

		trustees := recklessTrustees{rand.New(rand.NewPCG(seed, 0))}
		for turn := range 120 {
			if turn == 60 {
				d.order(skerry, order.Reconcile{Fence: skerry.Fence().Number}, ledger.Accepted)
			}
			reconcile := trustees.reconciliation()
			if skerry.AsTrustees(reconcile).Refusal != ledger.Accepted {
				continue
			}
			for _, c := range reconcile.Exports {
				carriedOut[[2]uint8{uint8(c.Remedy), c.Purpose}] = true
			}
			if loss := skerry.View.Totals().Loss; max(loss, -loss) > charter.MaxAmount {
				t.Fatalf("with seed %d the loss has come to %d", seed, loss)
			}
		}
		skerry.Restart(skerry.Books)
		holm.Unload(restart)
		d.Settle()
		if err := new(recovery.Confirmations).Add(d.Charter, skerry.Confirm(holm)); err != nil {
			t.Fatalf("with seed %d the confirmation cannot be read: %v", seed, err)
		}
		if found := d.deep(skerry); len(found) > 0 {
			t.Fatalf("with seed %d the deep audit finds %v", seed, found)
		}
	}
	if want := int(order.UndoRefund) * int(certificate.Refund+1); len(carriedOut) != want {
		t.Errorf("only %d of the %d kinds of correction were carried out", len(carriedOut), want)
	}
}
