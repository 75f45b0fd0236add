// Package judge decides from a record alone which promises were kept. It shares no
// rule with the ledger: it holds what clients were told to the final histories.
package judge

import (
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/order"
)

// A Finding is what a run showed of one promise.
type Finding struct {
	// Tried counts the cases that could have broken it.
	Tried, Breaches int
	// Evidence describes the first few breaches.
	Evidence []string
	// Measured gives the figures, if the promise is of one.
	Measured string
}

// Findings has a Finding at the number of each promise.
type Findings [promise.Last + 1]Finding

const mostEvidence = 4

type judge struct {
	*record.Record
	charter  *charter.Charter
	findings Findings

	books  []*books // by ledger
	orders []*sent
	byID   map[orderKey][]*sent
	// errandsOf has the errands under what they pay.
	errandsOf map[transfer][]*record.Errand

	reconciliations map[order.ID]*order.Signed
}

// A sent is a recorded order, parsed.
type sent struct {
	*record.Order
	*order.Signed
}

// An orderKey is an id together with the account that it belongs to.
type orderKey struct {
	account charter.Address
	id      order.ID
}

func (s *sent) key() orderKey { return orderKey{s.from(), s.ID} }

func (s *sent) from() charter.Address { return charter.Address{Region: s.Region, Account: s.Account} }

// Judge returns the findings of a run.
func Judge(r *record.Record) (*Findings, error) {
	j := &judge{Record: r, byID: map[orderKey][]*sent{}}
	if err := j.parse(); err != nil {
		return nil, err
	}
	for _, b := range j.books {
		if b != nil {
			j.histories(b)
			j.reconciled(b)
			j.answers(b)
			j.reads(b)
			j.oneOrder(b)
			j.refusals(b)
			j.feeds(b)
			j.relayed(b)
			j.dailyLimits(b)
			j.treasuryLimit(b)
			j.mandates(b)
		}
	}
	j.finality()
	j.exports()
	j.proofs()
	j.supply()
	j.restores()
	j.cells()
	j.progress()
	j.muteNodes()
	j.flood()
	j.bills()
	j.errands()
	j.webhooks()
	j.rolls()
	j.reports()
	j.scans()
	j.faults()
	for _, note := range r.Notes {
		j.demand(note.Promise, note.Kept, "at %.1fs: %s", note.Time.Seconds(), note.What)
	}
	for number := range j.findings {
		finding := &j.findings[number]
		if len(r.Only) > 0 && !slices.Contains(r.Only, number) {
			*finding = Finding{}
		} else if r.Abandoned != "" {
			finding.Tried = 0 // Half a scenario can break a promise, but shows none kept.
		}
	}
	return &j.findings, nil
}

func (j *judge) parse() (err error) {
	if len(j.Charter) == 0 {
		return fmt.Errorf("no network was founded")
	}
	if j.charter, err = j.OpenCharter(); err != nil {
		return err
	}
	for _, o := range j.Orders {
		signed, err := order.Parse(o.Signed)
		if err != nil {
			return err
		}
		s := &sent{o, signed}
		j.orders = append(j.orders, s)
		j.byID[s.key()] = append(j.byID[s.key()], s)
	}
	j.reconciliations = map[order.ID]*order.Signed{}
	for _, text := range j.Reconciliations {
		signed, err := order.Parse(text)
		if err != nil {
			return err
		}
		j.reconciliations[signed.ID] = signed
	}
	j.indexErrands()
	j.books = make([]*books, len(j.Ledgers))
	for id, ledger := range j.Ledgers {
		if ledger.Accounts != nil {
			j.books[id] = j.open(record.LedgerID(id))
		}
	}
	return nil
}

func (j *judge) tried(promises ...int) {
	for _, number := range promises {
		j.findings[number].Tried++
	}
}

func (j *judge) broke(promises []int, format string, args ...any) {
	for _, number := range slices.Compact(slices.Sorted(slices.Values(promises))) {
		finding := &j.findings[number]
		if finding.Breaches++; len(finding.Evidence) < mostEvidence {
			finding.Evidence = append(finding.Evidence, fmt.Sprintf(format, args...))
		}
	}
}

// demand counts one trial of a promise, and a breach unless it held.
func (j *judge) demand(number int, held bool, format string, args ...any) {
	if j.tried(number); !held {
		j.broke([]int{number}, format, args...)
	}
}

// wrong reports a wrong answer. That also breaks whatever was promised of the
// faults that were then on the region.
func (j *judge) wrong(call record.Call, promises []int, format string, args ...any) {
	var during string
	for _, fault := range j.Faults {
		if fault.Ledger == call.Ledger && fault.Meets(call.Span) {
			promises = append(promises, fault.Tries...)
			during += fmt.Sprintf(", during %q", fault.What)
		}
	}
	j.broke(promises, "%s (%s%s)", fmt.Sprintf(format, args...), j.where(call), during)
}

func (j *judge) where(call record.Call) string {
	return fmt.Sprintf("node %d of %s, %v", call.Node, j.Ledgers[call.Ledger].Name, call.Span)
}

func (j *judge) name(address charter.Address) string { return j.charter.FormatAddress(address) }

func (j *judge) describe(s *sent) string {
	return fmt.Sprintf("order %v of %s (%v)", s.ID, j.name(s.from()), s.Body.Kind())
}

func of(promises ...int) []int { return promises }
