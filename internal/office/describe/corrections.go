package describe

import (
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// describeExportCorrections is for those who sign them.
func (w *Describer) describeExportCorrections(p *Page, region charter.RegionID, corrections []order.ExportCorrection) {
	for _, c := range corrections {
		p.Line("  %s\t(%s from account %d to %d; mark %016x, generation %d%s)",
			w.ExportCorrection(region, c), certificate.Purpose(c.Purpose), c.Payer, c.Payee, c.Mark, c.Generation, describeDetails(c))
	}
	w.ExplainCorrections(p, region, corrections, recovery.Effects(corrections, nil))
}

// shownGains is how many of the greatest gains a draft points out.
const shownGains = 10

func (w *Describer) ExplainCorrections(p *Page, region charter.RegionID, corrections []order.ExportCorrection, effects []recovery.Effect) {
	if len(corrections) == 0 {
		return
	}
	for i, effect := range effects {
		if effect.Debt > 0 {
			p.Line("  NEW DEBT: %s will owe %s.", w.describeParty(region, effect.Party), w.Money(effect.Debt))
		} else if effect.Change > 0 && i < shownGains && len(corrections) > 1 {
			p.Line("  In all, %s gains %s.", w.describeParty(region, effect.Party), w.Money(effect.Change))
		}
	}
	if slices.ContainsFunc(effects, func(effect recovery.Effect) bool { return effect.Debt > 0 }) {
		p.Line("  If a debtor may have passed that money to a friend who gains, here or in another region, have registrars freeze both before signing.")
	}
	p.Line("  What an account cannot pay is its debt. The treasury stands in for that, unless it was forged, and for an account that a restore forgot.")
	if slices.ContainsFunc(corrections, func(c order.ExportCorrection) bool { return c.Remedy.UndoesForgery() }) {
		p.Line("  NOT PROVED: a true payment that a rollback forgot looks just like a forgery. If the robbed region may have been rolled back, sign none of this: see \"A halted stream\" in docs/recover.md.")
	}
	if !w.Charter.Switched() {
		explainLevel1(p)
	}
}

func (w *Describer) describeParty(region charter.RegionID, party recovery.Party) string {
	if party.Home.Region != 0 {
		return fmt.Sprintf("the purse of %s in %s", w.Charter.FormatAddress(party.Home), w.RegionName(region))
	}
	return w.Charter.FormatAddress(charter.Address{Region: region, Account: party.Account})
}

func (w *Describer) ExportCorrection(region charter.RegionID, c order.ExportCorrection) string {
	party := w.describeParty(region, recovery.PartyTo(c))
	if c.Waived {
		party = "the TREASURY, in place of " + party
	}
	amount, peer := w.Money(c.Amount), w.RegionName(c.Peer)
	switch c.Remedy {
	case order.ChargePayer:
		return fmt.Sprintf("Take %s from %s, for export %d-%d-%d, which %s credited.", amount, party, region, c.Peer, c.Index, peer)
	case order.CreditPayee:
		return fmt.Sprintf("Give %s to %s, for export %d-%d-%d, which %s holds as delivered.", amount, party, c.Peer, region, c.Index, peer)
	case order.ChargePayee:
		return fmt.Sprintf("Take %s from %s, for export %d-%d-%d, which %s refunded.", amount, party, c.Peer, region, c.Index, peer)
	case order.UndoCredit:
		return fmt.Sprintf("Take %s from %s, for export %d-%d-%d, which %s never made, unless it was rolled back.", amount, party, c.Peer, region, c.Index, peer)
	case order.UndoRefund:
		return fmt.Sprintf("Take %s from %s, for export %d-%d-%d, which came back though %s credited it.", amount, party, region, c.Peer, c.Index, peer)
	}
	return w.describeAtLevel1(region, c)
}

func (w *Describer) Stops(p *Page, region charter.RegionID, stops []order.Stop) {
	for _, stop := range stops {
		account := w.Charter.FormatAddress(charter.Address{Region: region, Account: stop.Account})
		if !stop.Frozen && !stop.MustRecover && len(stop.Keys)+len(stop.Hashes) == 0 {
			p.Line("  Stop nothing of %s, and from now ignore the revocations and freezes of it that %s remembers.", account, w.RegionName(stop.Peer))
		}
		if stop.MustRecover {
			p.Line("  Freeze %s until registrars have recovered it, since %s holds more of its keys as revoked than it can list.", account, w.RegionName(stop.Peer))
		} else if stop.Frozen {
			p.Line("  Freeze %s, which %s was told is frozen.", account, w.RegionName(stop.Peer))
		}
		if stop.OpenedBefore != 0 {
			p.Line("  Pass %s by if it was opened once the region had been off for %d ms in all.", account, stop.OpenedBefore)
		}
		for _, key := range stop.Keys {
			p.Line("  Revoke key %s of %s, which %s holds as revoked.", key, account, w.RegionName(stop.Peer))
		}
		for _, hash := range stop.Hashes {
			p.Line("  Revoke any key of %s whose SHA-256 begins %016x, which %s was told is revoked.", account, uint64(hash), w.RegionName(stop.Peer))
		}
	}
	if len(stops) > 0 {
		p.Line("  An account that would be left with no key is frozen instead. It cannot be thawed until registrars have recovered it.")
	}
}

// describeDetails gives the fields that are zero in the correction of a plain payment.
func describeDetails(c order.ExportCorrection) (details string) {
	if c.Ref != 0 || certificate.Purpose(c.Purpose) == certificate.Refund {
		details += fmt.Sprintf("; it answers record %d", c.Ref)
	}
	if c.RefMark != 0 {
		details += fmt.Sprintf(", whose mark is %016x", c.RefMark)
	}
	if c.Sale != 0 && certificate.Purpose(c.Purpose) == certificate.Refund {
		details += fmt.Sprintf("; it first left with the mark %016x", c.Sale)
	} else if c.Sale != 0 {
		details += fmt.Sprintf("; it pays the sale %016x", c.Sale)
	}
	if c.PayerHome != (charter.Address{}) {
		details += fmt.Sprintf("; the payer's home is account %d of region %d", c.PayerHome.Account, c.PayerHome.Region)
	}
	if c.PayeeHome != (charter.Address{}) {
		details += fmt.Sprintf("; the payee's home is account %d of region %d", c.PayeeHome.Account, c.PayeeHome.Region)
	}
	if c.Anchor != (charter.Anchor{}) {
		details += fmt.Sprintf("; the purse's anchor is %x", c.Anchor[:])
	}
	if c.PayeeAnchor != (charter.Anchor{}) {
		details += fmt.Sprintf("; the payee's anchor is %x", c.PayeeAnchor[:])
	}
	if c.Trip != 0 {
		details += fmt.Sprintf("; it is of trip %d", c.Trip)
	}
	if c.IDHash != 0 {
		details += fmt.Sprintf("; its order's id has the hash %08x", c.IDHash)
	}
	if c.Made != 0 {
		details += fmt.Sprintf("; it was made at %s (%d)", When(c.Made), c.Made)
	}
	if c.Case != (charter.Case{}) {
		details += "; " + describeCase(c.Case)
	}
	details += describeSpent(c)
	if c.OpenedBefore != 0 {
		details += fmt.Sprintf("; not for an account opened once the region had been off for %d ms in all", c.OpenedBefore)
	}
	return details
}

func describeCase(c charter.Case) string {
	text := fmt.Sprintf("it is for payment %d of region %d, whose mark is %016x", c.Payment.Number, c.Payment.Source, c.Payment.Mark)
	if c.Payment.IsDebt() {
		text = fmt.Sprintf("it is for the debts of the purse with anchor %016x%016x", c.Payment.Number, c.Payment.Mark)
	}
	if kept := c.DuplicateOf; kept != (charter.PaymentName{}) {
		text += fmt.Sprintf("; the payee keeps payment %d of region %d, whose mark is %016x", kept.Number, kept.Source, kept.Mark)
	}
	return text
}

// describeCases gives what a reconciliation books at level 2, for those who sign it.
func (w *Describer) describeCases(p *Page, region charter.RegionID, reconcile order.Reconcile) {
	for _, a := range reconcile.Adjustments {
		p.Line("  %s\t(%s; %d minor units count as refunded)", w.Adjustment(region, a), describeCase(a.Case), a.Refunded)
	}
	if len(reconcile.Adjustments) > 0 || reconcile.Booked != 0 {
		p.Line("  No account pays more than it holds or is lent. This is refused unless the region has made just %d corrections and adjustments before.", reconcile.Booked)
	}
	w.Reconciled(p, reconcile.Reconciled)
}

func (w *Describer) Reconciled(p *Page, pairs []order.Pair) {
	for _, pair := range pairs {
		p.Line("  Mark the trade with %s as corrected, in generation %d. Its recalled purses can then go home.", w.RegionName(pair.Peer), pair.Generation)
	}
}

func (w *Describer) Adjustment(region charter.RegionID, a order.Adjustment) string {
	account := w.Charter.FormatAddress(charter.Address{Region: region, Account: a.Account})
	other := w.Charter.FormatAddress(a.Other)
	amount := w.Money(max(a.Amount, -a.Amount))
	move := func(far string) string {
		if a.Amount < 0 {
			return fmt.Sprintf("Move %s from %s to %s", amount, far, account)
		}
		return fmt.Sprintf("Move %s from %s to %s", amount, account, far)
	}
	var text string
	switch a.Kind {
	case order.Settle:
		text = move(other) + "."
	case order.Honour:
		text = fmt.Sprintf("%s, for a forged payment to or from %s.", move("the treasury"), other)
	case order.Supply:
		text = fmt.Sprintf("%s, for a refund or forged money that went to %s.", move("the SUPPLY"), other)
	case order.Claim:
		text = fmt.Sprintf("Ask %s to return %s in all from %s to %s.", w.RegionName(a.Other.Region), amount, other, account)
	case order.Waive:
		text = fmt.Sprintf("Waive for good the %s that is owed between %s and %s.", amount, account, other)
	}
	if a.Advance != 0 {
		text += fmt.Sprintf(" The TREASURY LENDS up to %s of that.", w.Money(a.Advance))
	}
	return text
}
