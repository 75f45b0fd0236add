package judge

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// An export is all the lines, in the living books of every region, that name one export.
type export struct {
	id                                        client.ExportID
	debits, credits, returns, corrected, lost []*line
	// cancels are the attempts to cancel it that may have acted.
	cancels []record.Attempt
}

var correctedExport = regexp.MustCompile(`export (\d+-\d+-\d+)`)

// correctedExport returns the one that a correction's line names, if it is such a line.
func (l *line) correctedExport() (id client.ExportID, named bool) {
	found := correctedExport.FindStringSubmatch(l.Memo)
	named = l.Kind == client.KindCorrected && found != nil && id.UnmarshalText([]byte(found[1])) == nil
	return id, named
}

func (j *judge) gatherExports() map[client.ExportID]*export {
	all := map[client.ExportID]*export{}
	get := func(id client.ExportID) *export {
		if all[id] == nil {
			all[id] = &export{id: id}
		}
		return all[id]
	}
	for _, b := range j.books {
		if b == nil {
			continue
		}
		for _, a := range b.accounts {
			for _, l := range a.lines {
				id, named := l.correctedExport()
				if l.Export != nil {
					id = *l.Export
				} else if !named {
					continue
				}
				switch e := get(id); {
				case b.GivenUp != 0 && l.Kind == client.KindExported:
					e.lost = append(e.lost, l)
				case b.GivenUp != 0:
				case l.Kind == client.KindExported:
					e.debits = append(e.debits, l)
				case l.Kind == client.KindReturned:
					e.returns = append(e.returns, l)
				case l.Kind == client.KindCorrected:
					e.corrected = append(e.corrected, l)
				default:
					e.credits = append(e.credits, l)
				}
			}
		}
	}
	for _, s := range j.orders {
		if cancel, ok := s.Body.(order.Cancel); ok && s.Flaw == record.Sound {
			e := get(client.ExportID{Source: s.Region, Destination: cancel.Destination, Index: cancel.Index})
			for _, a := range s.Attempts {
				if a.MayHaveActed() {
					e.cancels = append(e.cancels, a)
				}
			}
		}
	}
	return all
}

// exports follows each export through the books of both its regions.
func (j *judge) exports() {
	if !j.haveAllBooks() {
		return
	}
	all := j.gatherExports()
	for _, e := range all {
		if j.beforeRestore(e.id) {
			j.corrections(e)
		} else {
			j.crossing(e)
		}
	}
	for _, r := range j.Reads {
		if r.Export == nil || j.beforeRestore(r.Export.ID) || all[r.Export.ID] == nil {
			continue
		}
		e := all[r.Export.ID]
		if r.Export.State == client.ExportImported && len(e.credits) == 0 || r.Export.State == client.ExportRefunded && len(e.returns) == 0 {
			j.wrong(r.Call, of(promise.OneOutcome), "export %v was shown as %s, and did not end so", e.id, r.Export.State)
		}
	}
	j.purses(all)
}

func (j *judge) haveAllBooks() bool {
	for id, ledger := range j.Ledgers {
		if ledger.GivenUp == 0 && j.books[id] == nil {
			return false
		}
	}
	return true
}

// crossing judges an export that no restore has touched.
func (j *judge) crossing(e *export) {
	if len(e.debits) != 1 {
		if len(e.debits)+len(e.credits)+len(e.returns) > 0 {
			j.broke(of(promise.OnePlace, promise.CreditedOnce, promise.Verified), "export %v was debited %d times, credited %d and refunded %d", e.id, len(e.debits), len(e.credits), len(e.returns))
		}
		return
	}
	debit := e.debits[0]
	j.tried(promise.CreditedOnce, promise.OneOutcome, promise.OnePlace)
	switch {
	case len(e.credits) > 1:
		j.broke(of(promise.CreditedOnce, promise.OnePlace), "export %v was credited %d times", e.id, len(e.credits))
	case len(e.credits)+len(e.returns) > 1:
		j.broke(of(promise.OneOutcome, promise.OnePlace), "export %v was credited %d times and refunded %d", e.id, len(e.credits), len(e.returns))
	case len(e.credits)+len(e.returns) == 0 && j.Settled:
		j.broke(of(promise.OneOutcome, promise.Supply), "export %v is no longer pending, and was neither credited nor refunded", e.id)
	}
	var deliverBy charter.Time
	if debit.cause != nil {
		if pay, ok := debit.cause.Body.(order.Pay); ok {
			deliverBy = pay.DeliverBy
		}
	}
	for _, credit := range e.credits {
		if !creditFits(e.id, debit, credit) {
			j.broke(of(promise.CreditedOnce), "export %v left as %+v, and was credited to %s as %+v", e.id, debit.Line, j.name(credit.account.Address), credit.Line)
		}
		if credit.event.before < debit.event.after {
			j.broke(of(promise.OnePlace), "export %v was credited by %.3fs, and not debited until %.3fs", e.id, credit.event.before.Seconds(), debit.event.after.Seconds())
		}
		if deliverBy != 0 {
			j.demand(promise.Deadlines, credit.Time <= deliverBy, "export %v was imported %d ms after its date", e.id, credit.Time-deliverBy)
		}
	}
	for _, back := range e.returns {
		if back.account != debit.account || back.Amount != -debit.Amount {
			j.broke(of(promise.OneOutcome), "export %v left as %+v, and came back to %s as %+v", e.id, debit.Line, j.name(back.account.Address), back.Line)
		}
		if payee := j.living(debit.other); payee == nil || payee.Summary.State == "closed" {
			j.tried(promise.ClosedAccounts)
		} else if j.saleWasPaid(debit, back, payee) {
			j.tried(promise.Once)
		} else if len(e.cancels) == 0 && deliverBy == 0 && debit.other.Account != charter.Treasury && j.charter.Region(e.id.Source).Generation == 0 {
			j.broke(of(promise.OneOutcome), "export %v was refunded, and its destination had no reason to refuse it", e.id)
		}
	}
	j.inSplit(e, deliverBy)
}

// saleWasPaid reports whether a debit pays a till's code, and its payee has had that sum for it from the same member.
// That payment may not be later than the debit's return, nor wholly refunded before the debit.
func (j *judge) saleWasPaid(debit, back *line, payee *account) bool {
	const named = len("sale") + 8
	if !bytes.HasPrefix(debit.Order[:], []byte("sale")) {
		return false
	}
	return slices.ContainsFunc(payee.lines, func(credit *line) bool {
		payer := j.living(credit.other)
		if payer == nil || payer.member() != debit.account.member() || credit.Amount != -debit.Amount {
			return false
		}
		if back.event.before < credit.event.after || refundedBy(credit, debit.event.after) >= credit.Amount {
			return false
		}
		return slices.ContainsFunc(payer.lines, func(paid *line) bool {
			local := credit.Kind == client.KindReceived && paid.event == credit.event
			imported := credit.Kind == client.KindImported && paid.Kind == client.KindExported && *paid.Export == *credit.Export
			return (local || imported) && bytes.Equal(paid.Order[:named], debit.Order[:named])
		})
	})
}

// refundedBy returns how much of a credit had surely been refunded by some time, and never came back.
func refundedBy(credit *line, by record.Time) (sum charter.Amount) {
	abroad := map[client.ExportID]bool{}
	for _, l := range credit.account.lines {
		if l.Kind == client.KindReturned && abroad[*l.Export] {
			sum -= l.Amount
		}
		if l.cause == nil || l.Amount >= 0 || l.event.before >= by {
			continue
		}
		if refund, ok := l.cause.Body.(order.Refund); ok && refund.Posting == credit.Seq {
			sum -= l.Amount
			if l.Kind == client.KindExported {
				abroad[*l.Export] = true
			}
		}
	}
	return sum
}

// member returns the home account of whoever holds this one.
func (a *account) member() charter.Address {
	if a.isPurse {
		return a.home
	}
	return a.Address
}

// creditFits reports whether a credit is the one that a debit called for.
func creditFits(id client.ExportID, debit, credit *line) bool {
	payer, payee := debit.account, credit.account
	if payee.Address.Region != id.Destination || credit.Amount != -debit.Amount {
		return false
	}
	if credit.Kind == client.KindMovedIn {
		return payee.isPurse && payee.home == payer.Address || payer.isPurse && payer.home == payee.Address
	}
	return payee.Address == debit.other && credit.other == payer.Address && credit.Memo == debit.Memo
}

// inSplit judges an export that was made while nothing could reach its region.
func (j *judge) inSplit(e *export, deliverBy charter.Time) {
	debit := e.debits[0]
	for _, split := range j.Splits {
		if split.Region != e.id.Source || debit.event.after < split.Start || debit.event.before > split.End {
			continue
		}
		cancelled := slices.ContainsFunc(e.cancels, func(a record.Attempt) bool { return a.Answer == record.Applied && a.End < split.End-time.Second })
		overdue := deliverBy != 0 && debit.event.before+time.Duration(deliverBy-debit.Time)*time.Millisecond < split.End
		if cancelled || overdue {
			j.tried(promise.NoTimeout)
		}
		for _, back := range e.returns {
			if back.event.before < split.End {
				j.broke(of(promise.NoTimeout, promise.OneOutcome), "export %v was refunded by %.3fs, though no word reached its region in %v", e.id, back.event.before.Seconds(), split.Span)
			}
		}
		// A leader that is behind may send an export whose cancel it has not heard of, and a member may carry one.
		ending := record.Span{Start: split.End - time.Second, End: split.End + 5*time.Second}
		troubled := slices.ContainsFunc(j.Faults, func(f *record.Fault) bool { return f.Meets(ending) })
		carried := slices.ContainsFunc(j.Proofs, func(p *record.Proof) bool { return p.Export == e.id && !p.Refusal })
		if cancelled && !troubled && !carried {
			j.demand(promise.Cancels, len(e.credits) == 0, "export %v was cancelled before it could leave, and was credited", e.id)
		}
	}
}

// living returns an account as its region's living books have it, or nil.
func (j *judge) living(address charter.Address) *account {
	for _, b := range j.books {
		if b != nil && b.GivenUp == 0 && b.Region == address.Region {
			return b.accounts[address]
		}
	}
	return nil
}

// purses holds what went home to what was left, and top-ups to their terms.
func (j *judge) purses(exports map[client.ExportID]*export) {
	terms := map[[2]charter.Address]order.Standing{} // The crowd gives an account one allowance in a region, once.
	for _, s := range j.orders {
		if standing, ok := s.Body.(order.Standing); ok {
			terms[[2]charter.Address{s.from(), {Region: standing.Region}}] = standing
		}
	}
	for _, b := range j.books {
		if b == nil || b.GivenUp != 0 {
			continue
		}
		for _, a := range b.accounts {
			granted, grants := map[charter.RegionID]charter.Amount{}, map[client.ExportID]bool{}
			var refunds charter.Amount // since the last top-up
			var toppedUp charter.Amount
			if a.isPurse {
				j.homecomings(a)
			} else {
				j.collections(a, exports)
			}
			for _, l := range a.lines {
				switch {
				case l.Kind == client.KindRefundReceived:
					refunds += l.Amount
				case a.isPurse && l.Kind == client.KindExported && l.other == a.home: // It is no grant.
				case a.isPurse && l.Kind == client.KindMovedIn && j.isAdjustment(exports[*l.Export]): // Nor is what pays its debt.
				case a.isPurse && l.Kind == client.KindMovedIn:
					// Such a purse gets nothing else but refunds, so a second answer to one request would overfill it.
					if t, ok := terms[[2]charter.Address{a.home, {Region: b.Region}}]; ok && !j.wasRestored() {
						j.demand(promise.Allowances, l.Balance <= t.High+refunds, "line %d tops %s up to %d, past its high mark of %d", l.Seq, j.name(a.Address), l.Balance, t.High)
					}
					refunds = 0
					// Seen from the purse, the cap also counts what the payer's region has forgotten granting.
					if t, ok := terms[[2]charter.Address{a.home, {Region: b.Region}}]; ok {
						toppedUp += l.Amount
						j.demand(promise.Allowances, toppedUp <= t.Cap, "by line %d, %s of %s has been topped up by %d, and its cap is %d", l.Seq, j.name(a.Address), j.name(a.home), toppedUp, t.Cap)
					}
				case l.Kind == client.KindExported && l.Order == (order.ID{}):
					to := l.Export.Destination
					granted[to] -= l.Amount
					grants[*l.Export] = true
					limit := terms[[2]charter.Address{a.Address, {Region: to}}].Cap
					j.demand(promise.Allowances, granted[to] <= limit, "by line %d %s has granted %d, and its cap is %d", l.Seq, j.name(a.Address), granted[to], limit)
				case l.Kind == client.KindReturned && grants[*l.Export]:
					granted[l.Export.Destination] -= l.Amount
				}
			}
		}
	}
}

// proofs verifies members' certificates and refusals with nothing but the charter.
func (j *judge) proofs() {
	for _, p := range j.Proofs {
		slice, err := certificate.Verify(j.charter, p.Bytes)
		if errors.Is(err, certificate.ErrVoidKeys) && j.wasRestored() {
			continue // It was good when it was given.
		}
		if !p.Refusal {
			stream := certificate.Stream{Source: p.Export.Source, Destination: p.Export.Destination}
			j.demand(promise.Verified, err == nil && slice.Stream() == stream && slice.Records().Contains(p.Export.Index), "the certificate of %v does not prove it: %v", p.Export, err)
			continue
		}
		refused := err == nil && slice.Stream().Source == p.Export.Destination && slices.ContainsFunc(slice.Controls(), func(c certificate.Control) bool {
			outcome, _ := c.(certificate.Outcome)
			verdict, listed := outcome.VerdictOn(p.Export.Index)
			return listed && verdict.Refused()
		})
		j.demand(promise.OneOutcome, refused, "export %v was refunded, and what is given as its refusal does not prove one: %v", p.Export, err)
	}
}

// supply adds up every account that was read, and believes no region's own total.
func (j *judge) supply() {
	if !j.Settled || !j.haveAllBooks() {
		return
	}
	var issued, held charter.Amount
	for _, s := range j.orders {
		issue, ok := s.Body.(order.Issue)
		if ok && s.Flaw == record.Sound && slices.ContainsFunc(s.Attempts, func(a record.Attempt) bool { return a.Answer == record.Applied }) {
			issued += issue.Amount
		}
	}
	for _, b := range j.books {
		if b == nil || b.GivenUp != 0 {
			continue
		}
		var here charter.Amount
		for _, a := range b.accounts {
			here += a.Summary.Balance + a.Summary.PendingAmount
		}
		j.demand(promise.Supply, here == b.Status.Balances, "the accounts of %s hold %d, and its status says %d", b.Name, here, b.Status.Balances)
		held += here
	}
	j.demand(promise.Supply, held == issued, "%d was issued, and all accounts hold %d", issued, held)
}
