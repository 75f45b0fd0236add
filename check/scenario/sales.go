package scenario

import (
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// The price of every sale, and what a buyer and a stall each start with.
const price, float charter.Amount = 15, 1000

// A sale is one till's code, between a buyer and a stall who deal with nobody else.
type sale struct {
	what               string
	home, purse, stall crowd.Member
	attempts           byte
}

// newSale opens a buyer with a purse, and a stall.
func (t *trial) newSale(what string, home, purse, stall *rig.Region) *sale {
	v := t.crowd.Visit(home)
	s := &sale{what: what, home: v.OpenTraveller(float), stall: t.crowd.Visit(stall).Open(1, float)[0]}
	v.Must(v.Sign(s.home, order.LoadPurse{Region: purse.ID, Amount: 4 * price}))
	s.purse = t.purseOf(purse, s.home)
	return s
}

func (t *trial) regionOf(m crowd.Member) *rig.Region { return t.Region(m.Address.Region) }

// paySale pays the code under a new id, as another device would. It may be refused.
func (t *trial) paySale(s *sale, from crowd.Member) {
	s.attempts++
	id := order.ID{'s', 'a', 'l', 'e', 1, 15: s.attempts}
	v := t.crowd.Visit(t.regionOf(from))
	answer := v.Insist(v.SignAs(from.Address, id, 0, order.Pay{To: s.stall.Address, Amount: price}, from.Secret))
	t.Record.Expect(promise.Heals, answer.Decided(), "%s: a payment was told %s %s", s.what, answer.Answer, answer.Code)
}

// refundSale asks to refund some of the last payment that the stall was given. It may be refused.
func (t *trial) refundSale(s *sale, amount charter.Amount) {
	t.refundLine(s, t.paymentsOf(s)[0], amount)
}

func (t *trial) refundLine(s *sale, payment client.Line, amount charter.Amount) {
	v := t.crowd.Visit(t.regionOf(s.stall))
	v.Insist(v.Sign(s.stall, order.Refund{Posting: payment.Seq, Amount: amount, Received: payment.Time}))
}

// paymentsOf returns the lines that gave the stall the price, newest first. A correction may have.
func (t *trial) paymentsOf(s *sale) []client.Line {
	v := t.crowd.Visit(t.regionOf(s.stall))
	var page client.HistoryPage
	request := rig.Request{Path: "/v1/accounts/" + t.Charter().FormatAddress(s.stall.Address) + "/history?newest_first=true", As: s.stall.Secret}
	rig.Within(patience, func() bool { return v.AnyMachine().Ask(crowd.Patience, request).Into(&page) })
	payments := slices.DeleteFunc(page.Lines, func(l client.Line) bool {
		return l.Amount != price || !slices.Contains([]string{client.KindReceived, client.KindImported, client.KindCorrected}, l.Kind)
	})
	if len(payments) == 0 {
		rig.Fail("%s: the stall has no payment to refund", s.what)
	}
	return payments
}

// stallKeeps demands that the stall has gained just so much, and that the buyer has lost the same.
func (t *trial) stallKeeps(promised int, s *sale, want charter.Amount, when string) {
	balance := func(m crowd.Member) charter.Amount { return t.summaryOf(t.regionOf(m), m).Balance }
	kept, spent := balance(s.stall)-float, float-balance(s.home)-balance(s.purse)
	t.Record.Expect(promised, kept == want && spent == want, "%s: %s, the stall has kept %d of a sale of %d and the buyer has spent %d, where %d is due", s.what, when, kept, price, spent, want)
}

// sales has home and a purse each pay one code, for a stall on each island. It is then refunded in parts, and paid again.
func sales(t *trial) {
	home, away := t.Regions()[0], t.Regions()[1]
	var linked, apart []*sale
	for _, island := range t.Regions() {
		for range 2 {
			linked = append(linked, t.newSale(fmt.Sprintf("a stall on %s", island.Name), home, away, island))
			apart = append(apart, t.newSale(fmt.Sprintf("a stall on %s, in a split", island.Name), home, away, island))
		}
	}
	all := slices.Concat(linked, apart)
	payTwice := func(some []*sale) {
		for i, s := range some {
			payers := []crowd.Member{s.home, s.purse}
			t.paySale(s, payers[i%2])
			t.paySale(s, payers[1-i%2])
		}
	}
	step := func(do func(*trial)) {
		for _, r := range t.Regions() {
			t.stops = append(t.stops, t.crowd.Trade(func() *rig.Region { return r }, 40))
		}
		t.together(do, func(t *trial) { t.killSome(crowd.Pick(t.Rand, t.Regions())) })
		t.settle()
	}
	for _, when := range []string{"paid from home and from a purse", "refunded, and paid from both again"} {
		step(func(t *trial) {
			payTwice(linked)
			t.split(home, func() { payTwice(apart) })
		})
		for _, s := range all {
			t.stallKeeps(promise.Once, s, price, when)
		}
		step(func(t *trial) {
			for _, s := range all {
				for _, part := range []charter.Amount{5, price, price - 5, 1} { // The second and the last are too much.
					t.refundSale(s, part)
				}
			}
		})
		for _, s := range all {
			t.stallKeeps(promise.PayrollsAndRefunds, s, 0, "refunded in parts")
		}
	}
	t.finish()
}

// forgottenSales has a stall's region forget sales and refunds, and reopen before its corrections. A purse there pays again.
func forgottenSales(t *trial) {
	home, lost := t.Regions()[0], t.Regions()[1]
	open := func(what string) *sale { return t.newSale(what, home, lost, lost) }
	whole, part := open("a forgotten sale"), open("a forgotten sale, of which 10 was refunded")
	late, known := open("a forgotten sale, paid again after the corrections"), open("a sale from before the backup")
	refunded := open("a sale whose whole refund was forgotten, and is made again")
	t.paySale(known, known.home)
	t.paySale(refunded, refunded.home)
	t.forgetSales(lost, t.correctSettled, func() {
		for _, s := range []*sale{whole, part, late} {
			t.paySale(s, s.home)
		}
		t.settle()
		t.refundSale(part, 10)
		t.refundSale(refunded, price)
	}, func() {
		t.reconcileOnTrust(lost, home)
		t.refundSale(refunded, price)
		for _, s := range []*sale{whole, part, known} {
			t.paySale(s, s.purse)
		}
	})
	t.paySale(late, late.purse)
	for s, want := range map[*sale]charter.Amount{whole: price, part: price - 10, late: price, known: price} {
		t.stallKeeps(promise.Once, s, want, "after the corrections")
		t.stallKeeps(promise.Adjustments, s, want, "after the corrections")
	}
	t.stallKeeps(promise.PayrollsAndRefunds, refunded, 0, "after the corrections")
	for _, s := range []*sale{whole, part, known} {
		for _, payment := range t.paymentsOf(s) {
			for _, amount := range []charter.Amount{price, 5, 1} { // All that was kept is one of these, and no more may go.
				t.refundLine(s, payment, amount)
			}
		}
	}
	t.isWholeAgain(promise.Corrections)
	for _, s := range []*sale{whole, part, known} {
		t.stallKeeps(promise.PayrollsAndRefunds, s, 0, "once the stall has refunded all that it could")
	}
}

// salesPaidAgain is forgottenSales, but home pays again, or a whole refund follows a forgotten part.
// The trustees have renewed the cap, so home's second payment comes in before the corrections.
func salesPaidAgain(t *trial) {
	home, lost := t.Regions()[0], t.Regions()[1]
	again := t.newSale("a forgotten sale that home pays again", home, lost, lost)
	part := t.newSale("a sale refunded whole after a forgotten part, and paid again", home, lost, lost)
	t.paySale(part, part.home)
	t.forgetSales(lost, t.correctSettled, func() {
		t.paySale(again, again.home)
		t.refundSale(part, 5)
	}, func() {
		t.Amend(t.Region(lost.ID), "--inflow-cap", rig.InflowCap)
		t.reconcileOnTrust(lost, home)
		t.paySale(again, again.home)
		t.split(lost, func() {
			t.refundSale(part, price)
			t.paySale(part, part.purse)
		})
	})
	t.arePaidOnce(again, part)
}

// salesHeld is salesPaidAgain with no word from the trustees, so that home's second payment waits for the corrections.
func salesHeld(t *trial) {
	home, lost := t.Regions()[0], t.Regions()[1]
	again := t.newSale("a forgotten sale that home pays again", home, lost, lost)
	part := t.newSale("a sale whose whole refund follows a forgotten part", home, lost, lost)
	t.paySale(part, part.home)
	t.forgetSales(lost, t.correctAfterReopening, func() {
		t.paySale(again, again.home)
		t.refundSale(part, 5)
	}, func() {
		t.paySale(again, again.home)
		t.refundTooEarly(part)
	})
	t.refundSale(part, price)
	t.settle(promise.Corrections)
	t.stallKeeps(promise.Corrections, part, price-5, "refunded whole before the corrections and after")
	t.refundSale(part, price-5)
	t.settle(promise.Corrections)
	t.paySale(part, part.purse)
	t.arePaidOnce(again, part)
}

// refundTooEarly demands that a whole refund is told to wait for the corrections.
func (t *trial) refundTooEarly(s *sale) {
	v, payment := t.crowd.Visit(t.regionOf(s.stall)), t.paymentsOf(s)[0]
	refund := v.Sign(s.stall, order.Refund{Posting: payment.Seq, Amount: price, Received: payment.Time})
	var answer record.Attempt
	rig.Within(patience, func() bool {
		answer = v.Once(refund, v.AnyMachine(), crowd.Patience)
		return answer.Decided() || answer.Code == "unreconciled"
	})
	t.Record.Expect(promise.Corrections, answer.Code == "unreconciled", "%s: before the corrections, it was told %s %s", s.what, answer.Answer, answer.Code)
}

// reconcileOnTrust lets a restored region pay another before its corrections.
func (t *trial) reconcileOnTrust(restored, peer *rig.Region) {
	file := t.NewFile("reconciled")
	t.Do("reconcile", restored.Name, "--reconciled", peer.Name, "--reason", "a trial", "-o", file)
	t.Sign(file)
	t.Do("submit", file)
}

func (t *trial) correctSettled(restored *rig.Region) {
	t.correctToTheEnd(promise.Corrections, restored)
}

func (t *trial) arePaidOnce(sales ...*sale) {
	t.isWholeAgain(promise.Corrections)
	for _, s := range sales {
		t.stallKeeps(promise.Once, s, price, "after the corrections")
		t.stallKeeps(promise.Adjustments, s, price, "after the corrections")
	}
}

// forgetSales restores a region to before one step, and takes another between the lifting of its fence and its corrections.
func (t *trial) forgetSales(lost *rig.Region, correct func(*rig.Region), forgotten, reopened func()) {
	t.settle()
	restored := t.forget(lost, func() {
		forgotten()
		t.settle()
	})
	t.settle()
	t.say("%s: reopened, before its corrections", lost.Name)
	reopened()
	correct(restored)
	t.settle(promise.Corrections)
}

// forget restores a region to before a step, and lifts its fence.
func (t *trial) forget(lost *rig.Region, forgotten func()) *rig.Region {
	origin := &record.Restore{From: lost.Ledger, Backup: t.Record.Now(), Lifted: record.Never}
	backup := t.NewFile("backup")
	t.Do("backup", "make", backup, "--region", lost.Name)
	forgotten()
	t.begin(lost, record.Fault{What: "all five machines are destroyed, and spares are restored", Outage: true})
	restored := t.giveUp(lost, origin)
	t.startFrom(backup, restored)
	t.wait(1, 3)
	fence := t.fence(restored)
	t.Amend(restored, lost.Name, "--restart", "--fence", fence, "--destroyed")
	lift := t.signLift(restored, fence)
	origin.Lifted = t.Record.Now()
	t.Do("submit", lift)
	return restored
}
