package audit

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// Statements audits the supply from notices, given in any order and with any
// repeats. It uses the amendments, and each region's newest statement.
func Statements(known *charter.Charter, notices [][]byte) Report {
	return read(known, notices).finish()
}

// Recheck is Statements for a network that trades, where each statement is soon
// behind what another region has received. So is that of a region which never sent
// what was credited. Notices gathered later tell the two apart: a statement is not
// stale if its region's later one covers all that its peers had received.
func Recheck(known *charter.Charter, notices, later [][]byte) Report {
	a := read(known, notices)
	a.later = read(known, later).statements
	return a.finish()
}

func read(known *charter.Charter, notices [][]byte) *auditor {
	a := &auditor{statements: map[charter.RegionID]*certificate.Statement{}, stale: map[charter.RegionID]bool{}}
	charters := amended(known, notices)
	a.charter = charters[len(charters)-1]
	for _, raw := range notices {
		if charter.IsAmendment(raw) {
			if _, err := a.charter.Amend(raw); errors.Is(err, charter.ErrForked) {
				a.findings.add(CharterForked, 0, "%v", err)
			}
			continue
		}
		if charter.IsSwap(raw) {
			a.checkSwap(raw)
			continue
		}
		note, err := certificate.OpenNotice(a.charter, raw)
		if statement, ok := note.(*certificate.Statement); ok {
			a.keepNewest(statement)
		} else if err != nil {
			a.report.Skipped++
		}
	}
	return a
}

// amended returns the charter, and what each further amendment makes of it. Each has the swaps that fit it.
func amended(known *charter.Charter, notices [][]byte) []*charter.Charter {
	byNumber := map[uint64][][]byte{}
	for _, raw := range notices {
		if amendment, err := charter.ReadAmendment(raw); err == nil {
			byNumber[amendment.Number] = append(byNumber[amendment.Number], raw)
		}
	}
	charters := []*charter.Charter{known.WithSwaps(notices)}
	for i := 0; i < len(charters); i++ {
		for _, raw := range byNumber[charters[i].Number+1] {
			if next, err := charters[i].Amend(raw); err == nil {
				charters = append(charters, next.WithSwaps(notices))
				break
			}
		}
	}
	return charters
}

type auditor struct {
	charter    *charter.Charter
	statements map[charter.RegionID]*certificate.Statement
	later      map[charter.RegionID]*certificate.Statement
	stale      map[charter.RegionID]bool
	// trading is set once a later statement has had to speak for an earlier.
	trading  bool
	findings findings
	report   Report
}

func (a *auditor) name(region charter.RegionID) string { return a.charter.Region(region).Name }

func (a *auditor) money(amount charter.Amount) string { return a.charter.Currency.Format(amount) }

func (a *auditor) keepNewest(s *certificate.Statement) {
	held := a.statements[s.Region]
	if held == nil {
		a.statements[s.Region] = s
		return
	}
	switch age := cmp.Or(cmp.Compare(held.Epoch, s.Epoch), cmp.Compare(held.Number, s.Number)); {
	case age < 0:
		a.statements[s.Region] = s
	case age == 0 && !bytes.Equal(held.Text(), s.Text()):
		a.findings.add(TwoStatements, s.Region, "%s signed two different statements numbered %d", a.name(s.Region), s.Number)
	}
}

func (a *auditor) finish() Report {
	r := &a.report
	r.Charter, r.Flights = a.charter, []Flight{}
	for _, source := range a.charter.Regions {
		for _, destination := range a.charter.Regions {
			if source.ID != destination.ID {
				a.follow(source.ID, destination.ID)
			}
		}
	}
	for _, region := range a.charter.Regions {
		r.Regions = append(r.Regions, a.sumUp(region))
	}
	r.Difference = r.Issued - r.Balances - r.InFlight - r.Loss
	r.Exact = !slices.ContainsFunc(r.Regions, func(region Region) bool { return region.Missing || region.Stale || region.Stranded != 0 })
	r.Settled = r.Exact && !a.trading && !slices.ContainsFunc(r.Regions, func(region Region) bool { return region.Pending != 0 })
	if r.Exact && r.Difference != 0 && len(a.findings) == 0 {
		a.findings.add(UnbookedLoss, 0, "the regions differ from the supply issued: the trustees must correct it. Only if every region's corrections are final should they book a loss of %s", a.money(r.Difference))
	}
	r.Findings = append([]Finding{}, a.findings...)
	return *r
}

// sumUp checks that a region holds what was issued to it and came in, less what
// went out, and adds it to the network's totals.
func (a *auditor) sumUp(region charter.Region) Region {
	s := a.statements[region.ID]
	if s == nil {
		return Region{ID: region.ID, Name: region.Name, Missing: true}
	}
	summed := Region{ID: region.ID, Name: region.Name, Made: s.Made, Issued: s.Issued, Balances: s.Balances, Statement: s}
	// A statement from before a restart may be of books that no longer exist, however well the others agree with it.
	beforeRestart := s.Number < certificate.Floor(region.Generation)
	summed.Stale = a.stale[region.ID] || beforeRestart
	due := s.Issued + s.Carried
	for _, pair := range s.Pairs {
		due += charter.Amount(pair.Imported.Sum - pair.Exported.Sum + pair.Refunded.Sum)
		summed.Pending += pair.Stranded + charter.Amount(pair.Exported.Sum-pair.Arrived.Sum-pair.Refunded.Sum)
		summed.Stranded += pair.Stranded
	}
	if s.Balances != due {
		a.findings.add(Unbalanced, region.ID, "%s holds %s, and its issues and trade come to %s", region.Name, a.money(s.Balances), a.money(due))
	}
	a.report.Issued += s.Issued
	a.report.Balances += s.Balances
	a.report.Loss += s.Loss
	return summed
}
