package level1

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// A disaster is told of two islands. Ada and Ben live on Skerry, and Cai on Holm, with 100 each.
type disaster struct {
	*testing.T
	*ledgertest.Network
	skerry, holm  *ledgertest.Region
	ada, ben, cai ledgertest.Member
}

func beforeDisaster(t *testing.T) *disaster { return beforeDisasterIn(t, ledgertest.NewAtLevel1(2)) }

func beforeDisasterIn(t *testing.T, network *ledgertest.Network) *disaster {
	d := &disaster{T: t, Network: network}
	d.skerry, d.holm = d.Ledgers[0], d.Ledgers[1]
	d.ada, d.ben, d.cai = d.skerry.Member("ada", 100), d.skerry.Member("ben", 100), d.holm.Member("cai", 100)
	return d
}

// restore returns the amendment that restarts the region. Only that region has heard it.
func (d *disaster) restore(region *ledgertest.Region, backup *ledgertest.Books) [][]byte {
	d.Now += 1000
	region.Restart(backup.Clone())
	region.PutUpFence()
	region.NumberFence(uint64(d.Now))
	for _, other := range d.Ledgers {
		for _, amendment := range slices.Collect(other.View.NoticesOf(ledger.Amendment, 0)) {
			region.Take(amendment.Raw)
		}
	}
	restart := [][]byte{d.NewGeneration(region.ID)}
	region.Unload(restart)
	return restart
}

func (d *disaster) plan(region *ledgertest.Region) draftPlan {
	d.Helper()
	return d.planFrom(region, d.skerry.Confirm(d.holm), d.holm.Confirm(d.skerry))
}

func (d *disaster) order(region *ledgertest.Region, reconcile order.Reconcile, want ledger.Refusal) {
	d.Helper()
	if got := region.AsTrustees(reconcile).Refusal; got != want {
		d.Fatalf("the reconciliation got %s, want %s", got.Code(), want.Code())
	}
}

// correct carries out the plan, lifts any fence, and settles.
func (d *disaster) correct(region *ledgertest.Region) {
	d.Helper()
	plan := d.plan(region)
	if len(plan.Missing) > 0 {
		d.Fatalf("missing: %+v", plan.Missing)
	}
	for _, reconcile := range audit.WithStops(audit.Orders(append(plan.Corrections, plan.Unproved...), "fire"), plan.Stops, "fire") {
		d.order(region, reconcile, ledger.Accepted)
	}
	if again := d.plan(region); len(again.Corrections)+len(again.Unproved)+len(again.Stops) > 0 {
		d.Fatalf("still to correct: %+v", again)
	}
	d.order(region, order.Reconcile{Fence: region.Fence().Number}, ledger.Accepted)
	d.Settle()
}

func (d *disaster) recover(region *ledgertest.Region, backup *ledgertest.Books) {
	d.Helper()
	restart := d.restore(region, backup)
	d.skerry.Unload(restart)
	d.holm.Unload(restart)
	d.correct(region)
}

// ends demands those balances, and that the statements account for the supply.
func (d *disaster) ends(ada, ben, cai charter.Amount) audit.Report {
	d.Helper()
	got, want := [...]charter.Amount{d.ada.Balance(), d.ben.Balance(), d.cai.Balance()}, [...]charter.Amount{ada, ben, cai}
	if got != want {
		d.Errorf("Ada, Ben and Cai have %v, want %v", got, want)
	}
	report := audit.Statements(d.Charter, slices.Concat(d.skerry.Notices(), d.holm.Notices()))
	if !report.Settled || report.Difference != 0 || len(report.Findings) > 0 {
		d.Errorf("the audit says %+v", report)
	}
	for _, region := range d.Ledgers {
		if deep, _ := audit.Deep(d.Context(), d.Founding, region.Books); len(deep.Findings) > 0 {
			d.Errorf("the deep audit of region %d finds %+v", region.ID, deep.Findings)
		}
	}
	return report
}

func (d *disaster) announce(amendment []byte) {
	for _, region := range d.Ledgers {
		region.Unload([][]byte{amendment})
	}
}

// forgedLoads has the thief put 500 in Ada's purse some number of times. It returns the purse under his key.
func (d *disaster) forgedLoads(count int) ledgertest.Member {
	key := d.Secret("thief")
	load := certificate.Export{Payer: d.ada.Account, Amount: 500, Purpose: certificate.Purse, Keys: []charter.Key{key.Key()}, KeysAsOf: 50}
	d.forge(d.skerry, d.holm, certificate.Exports, 99, slices.Repeat([][]byte{load.AppendLeaf(nil)}, count)...)
	return ledgertest.Member{Region: d.holm, Account: d.ada.In(d.holm).Account, Secret: key}
}

func (d *disaster) deep(region *ledgertest.Region, signed ...*certificate.Statement) []audit.Finding {
	report, _ := audit.Deep(d.Context(), d.Founding, region.Books, signed...)
	return report.Findings
}

// correctHolmFor carries out one plan, from the confirmations of just some peers.
func (d *disaster) correctHolmFor(peers ...*ledgertest.Region) {
	d.Helper()
	var files [][]byte
	for _, peer := range peers {
		files = append(files, d.holm.Confirm(peer), peer.Confirm(d.holm))
	}
	d.order(d.holm, order.Reconcile{Exports: d.planFrom(d.holm, files...).Corrections}, ledger.Accepted)
	d.holm.Restart(d.holm.Books)
}

// tries has a member pay all that it has, and returns the rejection, if any.
func tries(payer, payee ledgertest.Member) error {
	pay := order.Pay{To: payee.Address(), Amount: payer.Balance()}
	_, _, err := payer.Region.Submit(payer.Region.Sign(payer.Account, pay, payer.Secret))
	return err
}

// secondKey gives Ada another device, and a purse on Holm. It returns that device, at the purse.
func (d *disaster) secondKey() ledgertest.Member {
	stolen := d.Secret("stolen")
	d.ada.Order(order.AddKey{Key: stolen.Key()})
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.Settle()
	return ledgertest.Member{Region: d.holm, Account: d.ada.In(d.holm).Account, Secret: stolen}
}

// recoverPurse has Holm's registrars give a purse to a new key.
func (d *disaster) recoverPurse(purse *ledgertest.Member, name string, want ledger.Refusal) {
	d.Helper()
	purse.Secret = d.Secret(name)
	if got := d.holm.AsRegistrars(order.Recover{Account: purse.Account, Key: purse.Secret.Key()}).Refusal; got != want {
		d.Errorf("the recovery for %q got %s, want %s", name, got.Code(), want.Code())
	}
}

// threeIslands is a disaster in which Ada has 40 of her 100 in a purse on a third island.
type threeIslands struct {
	*disaster
	third *ledgertest.Region
}

func onThreeIslands(t *testing.T) threeIslands {
	d := threeIslands{disaster: &disaster{T: t, Network: ledgertest.NewAtLevel1(3)}}
	d.skerry, d.holm, d.third = d.Ledgers[0], d.Ledgers[1], d.Ledgers[2]
	d.ada, d.cai = d.skerry.Member("ada", 100), d.holm.Member("cai", 100)
	d.ada.Order(order.LoadPurse{Region: d.third.ID, Amount: 40})
	d.Settle()
	return d
}

func (d threeIslands) tellAll(amendment [][]byte) {
	for _, region := range d.Ledgers {
		region.Unload(amendment)
	}
}

func (d threeIslands) reopen(region *ledgertest.Region) {
	d.order(region, order.Reconcile{Fence: region.Fence().Number}, ledger.Accepted)
	d.Settle()
}

func (d threeIslands) planFor(region *ledgertest.Region) draftPlan {
	var files [][]byte
	for _, peer := range d.Ledgers {
		if peer != region {
			files = append(files, region.Confirm(peer), peer.Confirm(region))
		}
	}
	return d.planFrom(region, files...)
}

func (d threeIslands) book(region *ledgertest.Region, corrections []order.ExportCorrection) {
	for _, reconcile := range audit.Orders(corrections, "fire") {
		d.order(region, reconcile, ledger.Accepted)
	}
}

func (d threeIslands) correctAll(region *ledgertest.Region) {
	d.book(region, d.planFor(region).Corrections)
}

func (d threeIslands) passesBothAudits() {
	d.Helper()
	report := audit.Statements(d.Charter, slices.Concat(d.skerry.Notices(), d.holm.Notices(), d.third.Notices()))
	if !report.Settled || report.Difference != 0 || report.Loss != 0 || len(report.Findings) > 0 {
		d.Errorf("the audit says %+v", report)
	}
	for _, region := range d.Ledgers {
		if found := d.deep(region); len(found) > 0 {
			d.Errorf("the deep audit of region %d finds %+v", region.ID, found)
		}
	}
}

// paySale pays Cai 15 for one and the same sale.
func (d *disaster) paySale(payer ledgertest.Member, try byte) ledger.Refusal {
	d.Helper()
	payment := payer.Region.Sign(payer.Account, order.Pay{To: d.cai.Address(), Amount: 15}).Order
	payment.ID = order.ID{'s', 'a', 'l', 'e', 1, 15: try}
	signed, _ := payment.Sign(payer.Secret)
	receipt, _, err := payer.Region.Submit(signed)
	if err != nil {
		d.Fatal(err)
	}
	return receipt.Refusal
}

// robbedAtCaisTill has a thief's key pay the sale from Ada's purse on the third island, which is then repaid.
func (d threeIslands) robbedAtCaisTill() {
	d.Helper()
	hers := d.ada.In(d.third)
	d.paySale(d.thiefAt(hers), 0)
	d.Settle()
	d.cureEverywhere(d.skerry.ID)
	d.correctAll(d.third)
	if hers.Balance() != 40 {
		d.Fatalf("the purse was not repaid, and holds %d", hers.Balance())
	}
}

// thiefAt has a thief with Skerry's keys give himself one to a purse of Ada's.
func (d threeIslands) thiefAt(hers ledgertest.Member) ledgertest.Member {
	his := ledgertest.Member{Region: hers.Region, Account: hers.Account, Secret: d.Secret("thief")}
	change := certificate.VisitorChange{Home: d.ada.Account, Keys: []charter.Key{hers.Secret.Key(), his.Secret.Key()}}
	d.forge(d.skerry, hers.Region, certificate.Controls, 99, change.AppendLeaf(nil))
	return his
}

func (d *disaster) refundLastLine(amount charter.Amount) {
	d.Helper()
	if got := d.cai.Order(order.Refund{Posting: d.holm.Books.Posted(d.cai.Account), Amount: amount}).Refusal; got != ledger.Accepted {
		d.Fatalf("the refund got %s", got.Code())
	}
}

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
