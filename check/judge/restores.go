package judge

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/client"
)

func (j *judge) wasRestored() bool {
	return slices.ContainsFunc(j.Ledgers, func(l *record.Ledger) bool { return l.Restore != nil })
}

// beforeRestore reports whether an export is of a generation that a restore closed.
func (j *judge) beforeRestore(id client.ExportID) bool {
	return certificate.GenerationOf(id.Index) == 0 && slices.ContainsFunc(j.Ledgers, func(l *record.Ledger) bool {
		return l.Restore != nil && (l.Region == id.Source || l.Region == id.Destination)
	})
}

// corrections demands that, with the trustees' corrections, each region has lost
// what the other has gained by an export: all of it or none, and once.
func (j *judge) corrections(e *export) {
	if !j.Settled {
		return
	}
	net := map[charter.RegionID]charter.Amount{}
	var amount charter.Amount
	for _, l := range slices.Concat(e.debits, e.credits, e.returns, e.corrected) {
		net[l.account.Address.Region] += l.Amount
	}
	known := slices.Concat(e.debits, e.lost, e.credits)
	if len(known) > 0 {
		amount = max(known[0].Amount, -known[0].Amount)
	}
	gained := net[e.id.Destination]
	if len(e.corrected) > 0 {
		j.tried(promise.Corrections)
	}
	if net[e.id.Source] != -gained || gained != 0 && gained != amount {
		j.broke(of(promise.Corrections, promise.OnePlace), "export %v of %d changed its source by %d and its destination by %d, with %d lines of corrections",
			e.id, amount, net[e.id.Source], gained, len(e.corrected))
	}
	if origin := slices.Concat(e.debits, e.lost); len(origin) > 0 {
		j.correctedAccounts(e, origin[0])
	}
	if len(e.credits) > 1 {
		j.broke(of(promise.CreditedOnce), "export %v was credited %d times", e.id, len(e.credits))
	}
}

// correctedAccounts demands that corrections touch only an export's own two parties and the treasuries,
// and that a payee whom the books know is given the money itself.
func (j *judge) correctedAccounts(e *export, debit *line) {
	payer := debit.account
	isPayer := func(a *account) bool {
		return a.Address == payer.Address || a.isPurse && payer.isPurse && a.home == payer.home
	}
	isPayee := func(a *account) bool {
		return a.Address == debit.other || debit.other.Account == charter.Treasury && a.isPurse && a.home == payer.Address
	}
	var given, givenToPayee bool
	for _, l := range e.corrected {
		a := l.account
		switch {
		case a.Address.Region == e.id.Destination && l.Amount > 0:
			given, givenToPayee = true, givenToPayee || isPayee(a) && a.Address.Account != charter.Treasury
		case a.Address.Account != charter.Treasury && !isPayer(a) && !isPayee(a):
			j.broke(of(promise.Corrections), "export %v left %s as %+v, and %s was corrected for it by %d", e.id, j.name(payer.Address), debit.Line, j.name(a.Address), l.Amount)
		}
	}
	if given && !givenToPayee && j.living(debit.other) != nil {
		j.broke(of(promise.Corrections), "export %v left %s as %+v, and its correction went to someone other than its payee", e.id, j.name(payer.Address), debit.Line)
	}
}

// restores holds a restored ledger to the one that it came from.
func (j *judge) restores() {
	for _, b := range j.books {
		if b == nil || b.Restore == nil {
			continue
		}
		givenUp := j.Ledgers[b.Restore.From].GivenUp
		for _, s := range j.orders {
			if s.Region != b.Region || s.Flaw != record.Sound || cost(s) == 0 {
				continue
			}
			lines := b.linesOf(s)
			// Only the backup can have brought an order that was signed before the restore.
			inherited := s.Generation == 0 && slices.ContainsFunc(s.Attempts, func(a record.Attempt) bool { return a.Ledger == b.Restore.From && a.MayHaveActed() })
			for _, a := range s.Attempts {
				applied := a.Answer == record.Applied
				switch {
				case a.Ledger == b.Restore.From && applied && a.End < b.Restore.Backup && posts(s, a.Receipt):
					j.demand(promise.Restore, len(lines) > 0, "%s was acknowledged before the backup (%s), which lacks it", j.describe(s), j.where(a.Call))
					if b.Restore.Followed {
						j.demand(promise.Follower, len(lines) > 0, "%s was said to be copied (%s), and was not restored", j.describe(s), j.where(a.Call))
					}
				case a.Ledger == b.Restore.From && a.Start > givenUp && a.Answer != record.Unsent:
					j.demand(promise.OneHistory, !applied || a.Receipt.Replayed,
						"%s was acknowledged by a machine that had been given up (%s), and the living books do not hold it", j.describe(s), j.where(a.Call))
				case a.Ledger == b.id && a.Answer != record.Unsent:
					anew := applied && !(inherited && a.Receipt.Replayed)
					if s.Generation == 0 {
						j.demand(promise.AfterRestore, !anew, "%s was signed before the restore, and carried out after it (%s)", j.describe(s), j.where(a.Call))
					}
					if a.End < b.Restore.Lifted {
						j.demand(promise.Restore, !anew, "%s was carried out behind the fence (%s)", j.describe(s), j.where(a.Call))
					}
				}
			}
		}
	}
}
