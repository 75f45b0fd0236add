package losses

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// This judge plays each kind of order and of import in a region whose follower is away, and then burns the
// region. What was confirmed or seen must outlast the recovery. It also tries each way for money to leave a
// region that is not yet reconciled.
//
// The follower's copy is a backup. While it is away the region signs nothing, so no cargo leaves.

// confirmsUncopied is the node's rule for giving a receipt while its follower is away.
func confirmsUncopied(signed *order.Signed) bool { return !order.Protects(signed.Body) }

// takesUncopied is the node's rule for the streams that it imports meanwhile.
var takesUncopied = slices.DeleteFunc([]certificate.Kind{certificate.Controls, certificate.Exports}, replica.WaitsForFollower)

// fireRow runs one row, on a scene in which Ada has a purse, a spare key and one that she may lose.
func fireRow(t *testing.T, name string, ready func(*scene), play func(*testing.T, *scene)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		defer failOnWrong(t)
		s := memberTroupe.begin(legacy{})
		memberTroupe.appoint(s, legacy{})
		s.settle()
		if ready != nil {
			ready(s)
		}
		play(t, s)
	})
}

// burn recovers a region from its backup, and demands sound books.
func (s *scene) burn(r *ledgertest.Region) {
	s.tick()
	s.restore(r)
	s.runbook(s.honestly)
	s.settle()
	demand(s.judgeSupply() == 0, "money: some is booked as lost, or as held twice")
	s.judgeBooks()
}

func TestWhatWasConfirmedOutlastsAFire(t *testing.T) {
	for _, row := range confirmedOrders {
		fireRow(t, row.name, row.ready, func(t *testing.T, before *scene) {
			before.settle()
			if row.holds != nil && row.holds(before.copy()) {
				t.Fatal("it holds before the order is given, so it shows nothing")
			}
			for _, copied := range []bool{true, false} {
				s := before.copy()
				s.backUp()
				signed := row.sign(s)
				demand(signed.Body.Kind() == row.kind && s.submit(signed), "the scene cannot be set", signed.Body)
				if copied {
					s.backUp()
				}
				s.burn(s.region(signed.Region))
				holds := s.remembers(told{signed: signed})
				if row.holds != nil {
					holds = row.holds(s)
				}
				switch {
				case holds:
				case copied:
					t.Error("the follower had it, and after the fire it does not hold")
				case confirmsUncopied(signed) && row.forgettable == "":
					t.Error("it was confirmed without the follower, and after the fire it does not hold")
				}
			}
		})
	}
}

func TestWhatWasImportedOutlastsAFire(t *testing.T) {
	for _, row := range seenImports {
		fireRow(t, row.name, row.ready, func(t *testing.T, before *scene) {
			for _, followed := range []bool{true, false} {
				s := before.copy()
				r, source := s.region(row.into), s.region(home+holder-row.into)
				s.backUp()
				row.send(s)
				if cargo := source.Load(r, certificate.Controls, certificate.Exports); !slices.Contains(s.kindsIn(cargo), row.kind) {
					t.Fatalf("the cargo has %v, and no %s", s.kindsIn(cargo), row.kind)
				}
				if followed {
					r.Unload(slices.Concat(source.Notices(), source.Load(r, takesUncopied...)))
				} else { // The operator has given the follower up, so answers leave.
					s.settle()
				}
				seen := row.shows(s.copy())
				if !seen && !followed {
					t.Fatal("it never shows")
				}
				if s.burn(r); seen && !row.shows(s) {
					t.Errorf("it was seen with the follower %s, and after the fire it is gone", map[bool]string{true: "away", false: "given up"}[followed])
				}
			}
		})
	}
}

func TestNoMoneyLeavesAnUnreconciledRegion(t *testing.T) {
	for _, row := range outflows {
		fireRow(t, row.name, row.ready, func(t *testing.T, s *scene) {
			r := s.region(row.from)
			s.settle()
			s.backUp()
			s.restore(r)
			s.liftFence(r)
			s.settle()
			demand(r.View.Unreconciled(home+holder-r.ID), "the scene cannot be set", "it is reconciled")
			row.cause(s)
			if s.settle(); s.exported(r) != 0 {
				t.Errorf("%d left after the fire, before the trade was reconciled", s.exported(r))
			}
			s.runbook(s.honestly)
			if s.settle(); s.exported(r) == 0 {
				row.cause(s)
			}
			if s.settle(); s.exported(r) == 0 {
				t.Error("nothing leaves once the trade is reconciled")
			}
		})
	}
}

// exported returns what a region has sent to the other in their present generation.
func (s *scene) exported(r *ledgertest.Region) charter.Amount {
	peer, _ := r.View.Peer(home + holder - r.ID)
	return charter.Amount(peer.Exported.Sum)
}

// kindsIn names the purposes of some cargo's exports, and the types of its control records.
func (s *scene) kindsIn(cargo [][]byte) (kinds []string) {
	for _, raw := range cargo {
		slice := must(certificate.Verify(s.Charter, raw))
		for _, record := range slice.Controls() {
			kinds = append(kinds, fmt.Sprintf("%T", record)[len("certificate."):])
		}
		if slice.Stream().Kind == certificate.Exports {
			for _, export := range slice.Exports() {
				kinds = append(kinds, export.Purpose.String())
			}
		}
	}
	return kinds
}

func everyPurpose() (purposes []string) {
	for purpose := certificate.Purpose(0); purpose.String() != "unknown"; purpose++ {
		purposes = append(purposes, purpose.String())
	}
	return purposes
}

func everyKindOfControl(t *testing.T) (kinds []string) {
	declared := regexp.MustCompile(`(?m)^func \((?:\w+ )?(\w+)\) control\(\)`)
	for _, file := range must(filepath.Glob("../../../certificate/*.go")) {
		for _, match := range declared.FindAllSubmatch(must(os.ReadFile(file)), -1) {
			kinds = append(kinds, string(match[1]))
		}
	}
	if !slices.Contains(kinds, "Outcome") {
		t.Fatalf("the control records are said to be %v", kinds)
	}
	return kinds
}

func TestEveryKindOfOrderAndImportMeetsAFire(t *testing.T) {
	for _, kind := range everyKindOfOrder() {
		if !slices.ContainsFunc(confirmedOrders, func(row confirmedOrder) bool { return row.kind == kind }) {
			t.Errorf("confirmedOrders has no %s", kind)
		}
	}
	for _, kind := range slices.Concat(everyPurpose(), everyKindOfControl(t)) {
		if slices.ContainsFunc(seenImports, func(row seenImport) bool { return row.kind == kind }) == (showsNothing[kind] != "") {
			t.Errorf("%s must be in either seenImports or showsNothing", kind)
		}
	}
	for _, purpose := range everyPurpose() {
		// An adjustment is part of the reconciliation itself.
		if purpose != certificate.Adjustment.String() && !slices.ContainsFunc(outflows, func(row outflow) bool { return row.purpose.String() == purpose }) {
			t.Errorf("outflows has no %s", purpose)
		}
	}
}
