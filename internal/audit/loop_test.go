package audit_test

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
)

// trustees answer what a round asks.
type trustees = func(recovery.Question) recovery.Answer

func answerNothing(recovery.Question) recovery.Answer { return recovery.Undecided }

// answering returns trustees who give one answer to one kind of question, and no other.
func answering(kind recovery.QuestionKind, answer recovery.Answer) trustees {
	return func(q recovery.Question) recovery.Answer {
		if q.Kind != kind {
			return recovery.Undecided
		}
		return answer
	}
}

// confirmations returns every region's, of all its closed trade.
func (d *disaster) confirmations() (files [][]byte) {
	for _, from := range d.Ledgers {
		for _, of := range d.Ledgers {
			if from != of {
				files = append(files, from.Confirm(of))
			}
		}
	}
	return files
}

func (d *disaster) hold(files ...[]byte) *recovery.Confirmations {
	d.Helper()
	var held recovery.Confirmations
	for _, file := range files {
		if err := held.Add(d.Charter, file); err != nil && len(file) > 0 {
			d.Fatal(err)
		}
	}
	return &held
}

func (d *disaster) roundFrom(region *ledgertest.Region, decide trustees, files ...[]byte) *recovery.Draft {
	d.Helper()
	round, err := recovery.Round(d.Context(), d.Charter, region.ID, d.hold(files...), region.Books, decide)
	if err != nil {
		d.Fatal(err)
	}
	return round
}

func (d *disaster) round(region *ledgertest.Region, decide trustees) *recovery.Draft {
	d.Helper()
	return d.roundFrom(region, decide, d.confirmations()...)
}

func (d *disaster) bookRound(region *ledgertest.Region, decide trustees) *recovery.Draft {
	d.Helper()
	round := d.round(region, decide)
	for _, reconcile := range round.Orders("recovery") {
		d.order(region, reconcile, ledger.Accepted)
	}
	return round
}

// loop goes round the manual until nothing more is drafted, and reports whether every region is then done.
func (d *disaster) loop(decide trustees) (final bool) {
	d.Helper()
	for range 8 {
		d.Settle()
		final = true
		booked := false
		for _, region := range d.Ledgers {
			round := d.bookRound(region, decide)
			final = final && round.Final()
			booked = booked || len(round.Orders("")) > 0 || region.Fence().Up
			if region.Fence().Up {
				d.reopen(region)
			}
		}
		if !booked {
			return final
		}
	}
	d.Fatal("the recovery comes to no end")
	return false
}

// finish is the loop under trustees who approve everything. It must end.
func (d *disaster) finish() {
	d.Helper()
	if !d.loop(recovery.ApproveAll) {
		for _, region := range d.Ledgers {
			d.Errorf("the recovery has not ended: the round of region %d is %+v", region.ID, *d.round(region, recovery.ApproveAll))
		}
	}
}

// finishIfCorrected is finish, unless some region still has a fence, a correction or a stop to see to.
func (d *disaster) finishIfCorrected() {
	d.Helper()
	held := d.hold(d.confirmations()...)
	if !slices.ContainsFunc(d.Ledgers, func(region *ledgertest.Region) bool {
		plan := recovery.Corrections(d.Charter, region.ID, held)
		return region.Fence().Up || len(plan.Others)+len(plan.Missing)+len(plan.Stops)+len(plan.UnprovedStops) > 0
	}) {
		d.finish()
	}
}

func (d *disaster) holdsAndOwes(who string, member ledgertest.Member, holds, owes charter.Amount) {
	d.Helper()
	if debt := member.Region.View.Debt(member.Account); member.Balance() != holds || debt != owes {
		d.Errorf("%s holds %d and owes %d, want %d and %d", who, member.Balance(), debt, holds, owes)
	}
}

// asked returns the amounts of a round's open questions of one kind.
func asked(round *recovery.Draft, kind recovery.QuestionKind) (amounts []charter.Amount) {
	for _, q := range slices.Concat(round.Open, round.Offers) {
		if q.Kind == kind {
			amounts = append(amounts, q.Amount)
		}
	}
	return amounts
}

func (d *disaster) wantAsked(region *ledgertest.Region, kind recovery.QuestionKind, want ...charter.Amount) {
	d.Helper()
	if got := asked(d.round(region, answerNothing), kind); !slices.Equal(got, want) {
		d.Errorf("the trustees of region %d are asked about %v as %s, want %v", region.ID, got, kind, want)
	}
}

// approveAll is for the file that release 0.3 compiles too, which has no package recovery.
var approveAll = recovery.ApproveAll
