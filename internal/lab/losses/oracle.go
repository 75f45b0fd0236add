package losses

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// judge panics with the first clause that a recovered network breaks.
func (w *world) judge() {
	w.judgeInflow()
	w.judgeRoom()
	w.judgeRemittances()
	w.liftBar()
	w.judgeMoney()
	w.judgeSale()
	w.judgeSpending()
	w.judgeGifts()
	w.judgePurse()
	w.judgeRecalled()
	w.judgeRights()
	w.judgeNextTrip()
	if purses, _ := w.purses(); w.splurged() && w.debts(purses...) > 0 { // That trip opened a new purse, so the runbook calls for another round.
		w.runbook(w.honestly)
	}
	w.judgeMoney()
	w.judgeBooks()
}

// judgeInflow demands that all histories together took no more than a tight cap. The trustees then make room for what waits.
func (w *world) judgeInflow() {
	if w.Charter.InflowCap != tightCharterCap {
		return
	}
	purses, _ := w.purses()
	demand(w.position(purses...) <= tightCharterCap, "caps: more came in than the charter allows", w.position(purses...))
	w.announce(w.region(holder), w.SetInflowCap(charter.MaxAmount))
	w.settle()
}

// position is what some accounts hold, less what they owe.
func (w *world) position(of ...person) (sum charter.Amount) {
	for _, p := range of {
		sum += w.balance(p) - w.debt(p)
	}
	return sum
}

func (w *world) debts(of ...person) (sum charter.Amount) {
	for _, p := range of {
		sum += w.debt(p)
	}
	return sum
}

func sumOf(orders []told) (sum charter.Amount) {
	for _, t := range orders {
		sum += t.amount
	}
	return sum
}

// kept is what Cai has gained by the sale.
func (w *world) kept() charter.Amount { return w.position(w.cai, w.savings) - caisFunds }

// given is what her aunts have parted with.
func (w *world) given() charter.Amount {
	return auntsFunds*charter.Amount(len(w.aunts)) - w.position(w.aunts...)
}

// judgeMoney demands that the traders gain just what Ada loses, and that the cooperative pays for nothing but a thief's forgeries.
func (w *world) judgeMoney() {
	purses, _ := w.purses()
	spent, earned := adasFunds-w.position(w.ada)-w.position(purses...), w.kept()+w.position(w.stalls...)
	spent += w.given()
	// A forged load whose charge was waived stands, at the treasury's cost.
	windfall := earned - spent
	waived := w.thief.waived && windfall > 0 && windfall <= w.thief.minted && windfall%forgedLoad == 0
	honoured := (w.honours || w.spares) && windfall > 0 && windfall <= w.kept()
	demand(windfall == 0 || waived || honoured, "money: the traders have not gained what Ada has lost", earned, spent)

	// Home pays her purse's debts, unless she spent a load of which it has no record: one that was forged, or that both ends forgot.
	unrecorded := w.fate(home).robbed || w.fate(holder).lost && slices.ContainsFunc(w.all("load", "allow"), func(t told) bool {
		return !w.remembers(t) || t.verb == "allow" && w.fate(home).lost
	})
	owed := w.debts(purses...)
	// If she spent one load in three histories, her next must repay the last. It does so only if it goes to the same purse.
	awaitsLoad := w.splurged() && w.fate(holder).setbacks > 1 && owed == w.debt(w.purse()) && w.account(w.purse()).Anchor != charter.Anchor{} && !w.account(w.purse()).Retired
	demand(owed == 0 || (unrecorded || awaitsLoad) && owed <= earned, "money: her purse's debt is not collected", owed)
	demand(w.debts(w.ada, w.cai, w.savings)+w.debts(w.stalls...) == 0, "money: a member who can pay is left in debt")

	loss := w.judgeSupply()
	if owed == 0 && !w.ever("rob") && !w.thief.waived {
		demand(loss == 0, "money: some is booked as lost, or as held twice", loss)
		for _, r := range w.Ledgers {
			bears := charter.Amount(0)
			if r.ID == w.cai.Region {
				bears = windfall
			}
			demand(r.Treasury().Balance() == treasuryFunds-bears, "money: a treasury is not whole", r.ID, r.Treasury().Balance())
		}
	}
}

// splurged reports whether she ever spent a whole load at once.
func (w *world) splurged() bool {
	return slices.ContainsFunc(w.all("spend"), func(t told) bool { return t.amount == firstLoad })
}

// judgeSupply demands an exact audit, and returns the loss that the trustees have booked.
func (w *world) judgeSupply() charter.Amount {
	var statements [][]byte
	for _, r := range w.Ledgers {
		r.Notices()
		for notice := range r.View.NoticesOf(ledger.Statement, r.ID) {
			statements = append(statements, notice.Raw)
		}
	}
	report := audit.Statements(w.Charter, statements)
	demand(report.Settled && report.Difference == 0 && len(report.Findings) == 0, "money: the audit is not exact", report)
	return report.Loss
}

func (w *world) judgeBooks() {
	for _, r := range w.Ledgers {
		for _, finding := range must(audit.Deep(context.Background(), w.Founding, r.Books)).Findings {
			demand(false, "deep audit: "+string(finding.Code), finding)
		}
	}
}

// shown says what the payer's wallet shows of a payment to a region in the end. One that was forgotten is neither.
func (w *world) shown(t told, to charter.RegionID) (arrived, cameBack bool) {
	from := w.region(t.signed.Region)
	receipt, _, found := from.Books.Receipt(t.signed.Account, t.signed.ID)
	if !found || to == from.ID {
		return found, false
	}
	export, _ := from.View.Export(to, receipt.Number)
	return export.State == ledger.Delivered, export.State != ledger.Delivered
}

// lastStep returns that of the last of some orders, or zero.
func lastStep(orders []told) int {
	if len(orders) == 0 {
		return 0
	}
	return orders[len(orders)-1].step
}

// judgeSale demands that one sale is paid at most once, and stays paid unless the trader refunds it.
func (w *world) judgeSale() {
	kept, lastRefund := w.kept(), lastStep(w.all("part", "whole"))
	if w.spares { // The treasury bore those refunds for him.
		borne := treasuryFunds - w.region(w.cai.Region).Treasury().Balance()
		demand(borne >= 0 && borne <= sumOf(w.all("part", "whole")), "sale: the treasury bore more than he ever refunded", borne)
		kept -= borne
	}
	demand(kept <= min(price, sumOf(w.all("sale"))), "sale: the trader keeps more than the price", kept)
	demand(kept >= 0, "sale: the trader is out of pocket", kept)
	for _, paid := range w.all("sale") {
		if arrived, _ := w.shown(paid, w.cai.Region); arrived && paid.step > lastRefund {
			demand(kept >= price-sumOf(w.all("part")), "sale: it was paid and not refunded, and the trader lacks it", kept)
		}
	}
	if sales := w.all("sale"); len(sales) == 1 {
		refunded, _ := w.bounds(w.all("part", "whole"), sales[0].signed.Region)
		demand(kept <= max(price-refunded, 0), "sale: the trader keeps what he has refunded", kept, refunded)
		refunds := w.all("part", "whole")
		allAlike := !slices.ContainsFunc(refunds, func(t told) bool { return t.amount != refunds[0].amount })
		if arrived, _ := w.shown(sales[0], w.cai.Region); arrived && len(refunds) > 0 && allAlike {
			demand(kept >= price%refunds[0].amount, "sale: the trader pays for a refund that no one history would have taken", kept)
		}
	}
}

// bounds sums the payments to a region that their payers see as arrived, and those that they do not see as come back.
func (w *world) bounds(payments []told, to charter.RegionID) (least, most charter.Amount) {
	for _, t := range payments {
		arrived, cameBack := w.shown(t, to)
		if arrived {
			least += t.amount
		}
		if !cameBack {
			most += t.amount
		}
	}
	return least, most
}

func (w *world) judgeGifts() {
	least, most := w.bounds(w.all("gift"), holder)
	demand(least <= w.given() && w.given() <= most, "spending: her aunts have not paid what they see", w.given(), least, most)
}

// judgeSpending demands that a plain payment stands if either end still shows it, and not if it came back or a thief made it.
func (w *world) judgeSpending() {
	for _, stall := range w.stalls {
		var least, most charter.Amount
		lines := w.region(stall.Region).Books.Postings(stall.Account)
		for _, t := range w.all("spend") {
			pay := t.signed.Body.(order.Pay)
			arrived, cameBack := w.shown(t, stall.Region)
			seen := slices.ContainsFunc(lines, func(line ledger.Posting) bool { return line.Memo == pay.Memo })
			switch {
			case pay.To != stall.Address || cameBack:
			case t.byThief && !w.fate(holder).lost: // Otherwise nobody can tell it from one that was forgotten.
			case arrived || seen && !t.byThief:
				least += t.amount
				most += t.amount
			default:
				most += t.amount
			}
		}
		has := w.position(stall)
		demand(has >= least, "spending: a payment is lost", stall.Region, has, least)
		demand(has <= most, "spending: a payment stands twice, or though it came back", stall.Region, has, most)
	}
}

// judgePurse demands that recalled money is home, that later loads are not, and that an allowance keeps to its cap.
func (w *world) judgePurse() {
	asks := w.all("ask")
	everAsked := lastStep(asks)
	asked := lastStep(slices.DeleteFunc(asks, func(t told) bool { return !w.remembers(t) }))
	least, most := sumOf(w.givenSinceLoaded()), w.given()
	for _, t := range w.all("load", "allow") {
		if t.step > asked {
			most += t.amount
		}
		if arrived, _ := w.shown(t, holder); t.verb == "load" && t.step > everAsked && arrived {
			least += t.amount
		}
	}
	// A purse that sent home what was forged or forgotten owes that, and a later load pays: a stated limit.
	for _, t := range w.all("load", "gift") {
		// No correction charges for an export that both its ends have forgotten.
		isForgotten := !w.remembers(t) && w.fate(holder).lastSetback > t.step
		// A recall also takes a gift that is made after it, if no later load has arrived.
		recalled := t.step < everAsked || t.verb == "gift" && t.afterLoad < everAsked
		if recalled && (t.byThief || isForgotten) {
			least -= t.amount
		}
	}
	for _, t := range w.all("sale", "spend") {
		if t.signed.Region == holder {
			least -= t.amount
		}
		if t.signed.Region == holder && t.verb == "sale" && asked > 0 {
			most += t.amount // It may have been given back since.
		}
	}
	most -= w.position(w.stalls...)
	if w.ever("ask", "home") || w.splurged() { // What she spent may have come back since, or home may have paid for it as a debt of the purse.
		most += sumOf(w.all("spend"))
	}
	purses, _ := w.purses()
	holds := w.position(purses...)
	demand(holds <= most || w.thief.waived, "purse: it holds money that was recalled, or never given", holds, most)
	// A change of keys, or a thief's word, may retire the purse. Its money is then safe at home.
	mayBeHome := w.ever("home", "add", "drop", "recover") || w.thief.forgeries > 0
	demand(holds >= least || mayBeHome || w.wentHomeTwice() && !w.sentHomeLoadsAfter(everAsked), "purse: a load went home that no recall asked for", holds, least)
}

// sentHomeLoadsAfter reports whether the holder's books show more loaded before a homecoming than was sent before a step.
// Such a homecoming is no second one of the same money, and so excuses nothing.
func (w *world) sentHomeLoadsAfter(step int) bool {
	var loaded, sentHome charter.Amount
	purses, _ := w.purses()
	for _, purse := range purses {
		for _, line := range w.region(holder).Books.Postings(purse.Account) {
			switch {
			case line.Counterparty != w.ada.Address:
			case line.Kind == ledger.MovedIn && line.Memo == "":
				loaded += line.Amount
			case line.Kind == ledger.Exported:
				sentHome = loaded - line.Balance
			}
		}
	}
	return sentHome > sumOf(slices.DeleteFunc(w.all("load", "allow"), func(t told) bool { return t.step > step && t.verb == "load" }))
}

// wentHomeTwice reports whether two histories may each have sent the purse home. It is then
// charged for both, out of later loads if need be. She has that money at home: a stated limit.
func (w *world) wentHomeTwice() bool {
	homecomings := len(slices.DeleteFunc(w.region(home).Books.Postings(w.ada.Account), func(line ledger.Posting) bool { return line.Kind != ledger.MovedIn }))
	for _, c := range w.region(home).View.Corrected() {
		if c.Remedy == order.CreditPayee && c.Export.Purpose == certificate.Homecoming && !w.wasChargedBack(c) {
			homecomings++
		}
	}
	f := w.fate(holder) // After a restart, a thief's copy passes for a lost history.
	// One restore is no excuse, since its sweeps wait for its corrections.
	if f.lost && f.rolledBack && homecomings > max(len(w.all("ask", "home")), 1) {
		return true
	}
	return (f.setbacks > 1 || f.robbed && f.lost) && homecomings > 1
}

// wasChargedBack reports whether Ada was ever charged for an import. A credit for that one only undoes the charge.
func (w *world) wasChargedBack(c ledger.Crossed) bool {
	charge := ledger.CorrectionFor(c.Export, order.ChargePayee, c.Peer).Memo(home)
	return slices.ContainsFunc(w.region(home).Books.Postings(w.ada.Account), func(line ledger.Posting) bool {
		return line.Memo == charge && line.Amount == -c.Export.Amount
	})
}

// spends reports whether a device can pay from an account, or could if that held anything.
func (w *world) spends(from person, device *charter.Secret) bool {
	from.secret = device
	receipt, _, err := w.region(from.Region).Submit(w.sign(from, order.Pay{To: w.stalls[from.Region-1].Address, Amount: 1}))
	return err == nil && (receipt.Refusal == ledger.Accepted || receipt.Refusal == ledger.InsufficientFunds)
}

// judgeThief demands that no key of his can spend a purse of hers, at any moment.
func (w *world) judgeThief() {
	if w.thief.forgeries == 0 {
		return
	}
	purses, _ := w.purses()
	for _, purse := range purses {
		for _, purse.secret = range w.thiefsKeys() {
			listed := slices.Contains(w.account(purse).Keys, ledger.AccountKey{Key: purse.secret.Key()})
			demand(!listed && !w.spends(purse, purse.secret), "theft: the thief can spend her purse", purse.Account)
		}
	}
}

func (w *world) revoked(device *charter.Secret, verbs ...string) bool {
	return slices.ContainsFunc(w.all(verbs...), func(t told) bool { return t.signed.Body == order.RevokeKey{Key: device.Key()} })
}

// judgeRights demands that a purse obeys its home, and that a loss undoes no revocation or freeze which the other region knows of.
func (w *world) judgeRights() {
	purses, _ := w.purses()
	live, frozen := w.liveDevices(), w.account(w.ada).Frozen
	unknownAtHome := len(w.region(home).View.Purses(w.ada.Account)) == 0
	for _, purse := range purses {
		if unknownAtHome && w.balance(purse) == 0 {
			continue // Only a forgotten history opened it.
		}
		for _, device := range w.devices {
			if frozen || !slices.Contains(live, device) {
				demand(!w.spends(purse, device), "rights: a key that cannot spend at home spends the purse", purse.Account, frozen)
			}
		}
	}
	for _, t := range w.all("revoke", "drop") {
		at := person{Address: charter.Address{Region: t.signed.Region, Account: t.signed.Account}}
		listed := slices.Contains(w.account(at).Keys, ledger.AccountKey{Key: t.signed.Body.(order.RevokeKey).Key})
		if w.remembers(t) || t.verb == "revoke" && t.heard && !t.byThief {
			demand(!listed || w.account(at).MustRecover, "rights: a revoked key spends again", t.verb, t.step)
		}
	}
	if words := w.all("freeze", "thaw"); len(words) > 0 && w.thief.forgeries == 0 { // A thief can forge a thaw.
		last := words[len(words)-1]
		demand(frozen || last.verb == "thaw" || !last.heard || last.byThief, "rights: a freeze is forgotten")
	}
	demand(!frozen || w.ever("freeze", "revoke", "drop", "recover") || w.thief.forgeries > 0, "rights: she is frozen for no reason")
}

// judgeNextTrip demands that life goes on: she can load her purse, spend it with each device, and have the rest home.
func (w *world) judgeNextTrip() {
	w.tick()
	usable := func() []*charter.Secret {
		return slices.DeleteFunc(w.liveDevices(), func(device *charter.Secret) bool { return w.revoked(device, "revoke", "drop") })
	}
	forgottenRecovery := slices.ContainsFunc(w.all("recover"), func(t told) bool { return !w.remembers(t) })
	if w.account(w.ada).MustRecover || len(usable()) == 0 || forgottenRecovery {
		demand(w.recoverAccount(), "next trip: her account cannot be recovered")
	}
	w.freeze("thaw", false)
	allRepays := w.splurged() && w.debt(w.purse()) >= firstLoad
	for try := 0; ; try++ { // The first load may come back, and retire a purse that has no key left.
		demand(try < 2 && w.load(firstLoad), "next trip: her purse cannot be loaded")
		w.settle()
		if arrived, _ := w.shown(w.told[len(w.told)-1], holder); arrived {
			break
		}
	}
	demand(w.balance(w.purse()) > 0 || allRepays, "next trip: the load does not stay in her purse")
	for _, device := range usable() {
		demand(w.spends(w.purse(), device), "next trip: one of her devices cannot spend the purse")
	}
	w.tick()
	demand(w.recall(), "next trip: her purse cannot be recalled")
	w.settle()
	purses, _ := w.purses()
	for _, purse := range purses {
		demand(w.balance(purse) == 0, "next trip: money stays abroad", purse.Account, w.balance(purse))
	}
}
