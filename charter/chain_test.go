package charter_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

// enact returns the next amendment, signed, and the charter that it makes.
func enact(network *chartertest.Network, held *charter.Charter, change charter.Amendment) ([]byte, *charter.Charter) {
	document := network.Sign(held.Next(change).Draft())
	return document, must(held.Amend(document))
}

func withOperator(held *charter.Charter, id charter.RegionID, operator charter.Key) charter.Amendment {
	region := *held.Region(id)
	region.Operators = []charter.Key{operator}
	return charter.Amendment{Region: &region}
}

func TestAnAmendmentOfAnotherBranchIsAForkOnlyIfTheTrusteesSignedIt(t *testing.T) {
	network := chartertest.New("branches", 2)
	_, ours := enact(network, network.Charter, charter.Amendment{Reason: "ours"})
	rival, theirs := enact(network, network.Charter, withOperator(network.Charter, 2, network.Secret("operator").Key()))
	sequel, _ := enact(network, theirs, charter.Amendment{Reason: "sequel"})
	for name, document := range map[string][]byte{"of the same number": rival, "of the next number": sequel} {
		if _, err := ours.Amend(document); !errors.Is(err, charter.ErrForked) {
			t.Errorf("%s: %v", name, err)
		}
		draft := must(charter.ReadAmendment(document)).Draft()
		if _, err := ours.Amend(must(charter.Sign(draft, network.Trustees[0]))); err == nil || errors.Is(err, charter.ErrForked) {
			t.Errorf("%s, signed by one trustee: %v", name, err)
		}
	}
	resigned := must(charter.Sign(must(charter.ReadAmendment(rival)).Draft(), network.Trustees[1:]...))
	if _, err := theirs.Amend(resigned); !errors.Is(err, charter.ErrAlreadyAmended) {
		t.Errorf("the same amendment, signed by another quorum: %v", err)
	}
}

func TestBranchesThatAreBroughtToOneStateAreMendedByOneAmendment(t *testing.T) {
	network := chartertest.New("mending", 2)
	first := withOperator(network.Charter, 1, network.Secret("first").Key())
	second := withOperator(network.Charter, 2, network.Secret("second").Key())
	_, ours := enact(network, network.Charter, first)
	rival, theirs := enact(network, network.Charter, second)
	_, ours = enact(network, ours, second)
	mend, ours := enact(network, ours, charter.Amendment{Mends: true})

	_, astray := enact(network, theirs, charter.Amendment{Reason: "changes nothing"})
	if _, err := astray.Amend(mend); !errors.Is(err, charter.ErrForked) {
		t.Errorf("on a branch that still differs: %v", err)
	}
	_, theirs = enact(network, theirs, first)
	if mended := must(theirs.Amend(mend)); mended.Hash() != ours.Hash() {
		t.Error("the mended branches differ")
	}
	if _, err := ours.Amend(rival); !errors.Is(err, charter.ErrAlreadyAmended) {
		t.Errorf("a rival that comes after the mending: %v", err)
	}
}

func TestAnAmendmentDraftedFromACounterfeitChangesNothingTrue(t *testing.T) {
	network := chartertest.New("counterfeit", 1)
	counterfeit := *network.Charter
	counterfeit.Currency.Decimals++
	document := network.Sign(counterfeit.Next(charter.Amendment{}).Draft())
	if _, err := network.Charter.Amend(document); !errors.Is(err, charter.ErrForked) {
		t.Errorf("amending: %v", err)
	}
}

func TestWhatOneBranchRetiredBeforeAMendNeverStopsItFollowingTheOther(t *testing.T) {
	network := chartertest.New("mended", 2)
	ann := network.Secret("ann").Key()
	bo := network.Secret("bo").Key()
	_, here := enact(network, network.Charter, withOperator(network.Charter, 1, ann))
	_, here = enact(network, here, withOperator(network.Charter, 1, bo))
	_, there := enact(network, network.Charter, withOperator(network.Charter, 1, bo))
	_, there = enact(network, there, charter.Amendment{})
	mend, there := enact(network, there, charter.Amendment{Mends: true})
	here = must(here.Amend(mend))

	appointment, there := enact(network, there, withOperator(there, 2, ann))
	if _, err := here.Preview(must(charter.ReadAmendment(appointment))); err == nil {
		t.Error("a signer who knows that the key was retired is not stopped")
	}
	here, err := here.Amend(appointment)
	if err != nil || here.Hash() != there.Hash() {
		t.Fatalf("the branches have parted again: %v", err)
	}

	_, here = enact(network, here, withOperator(here, 2, network.Secret("cai").Key()))
	if _, err := here.Amend(network.Sign(here.Next(withOperator(here, 2, ann)).Draft())); err == nil {
		t.Error("a key that was retired since the mend has returned")
	}
}

func TestAQuorumIsAMajorityThatCanSignAnOrder(t *testing.T) {
	network := chartertest.New("board", 1)
	for _, c := range []struct {
		quorum, of int
		allowed    bool
	}{{1, 1, true}, {1, 2, false}, {2, 4, false}, {3, 4, true}, {16, 31, true}, {16, 32, false}, {17, 17, false}, {21, 40, false}} {
		board := charter.Trustees{Quorum: c.quorum}
		for i := range c.of {
			board.Keys = append(board.Keys, network.Secret("community", i).Key())
		}
		founding := *network.Charter
		founding.Trustees = board
		_, amending := network.Charter.Amend(network.Sign(network.Charter.Next(charter.Amendment{Trustees: &board}).Draft()))
		if (founding.Check() == nil) != c.allowed || (amending == nil) != c.allowed {
			t.Errorf("%d of %d: founding gets %v, and amending %v", c.quorum, c.of, founding.Check(), amending)
		}
	}
}

func TestBranchesThatAddedDifferentRegionsUnderOneIDCanBeMended(t *testing.T) {
	network := chartertest.New("rivals", 2)
	holm := network.NewRegion(3)
	holm.Name = "holm"
	voe := chartertest.New("other keys", 2).NewRegion(3)
	voe.Name = "voe"
	_, ours := enact(network, network.Charter, charter.Amendment{Region: &holm})
	_, theirs := enact(network, network.Charter, charter.Amendment{Region: &voe})

	// The trustees give up Voe's claim to the id, in a new generation on both branches.
	holm.Generation++
	theirs, err := theirs.Amend(network.Sign(theirs.Next(charter.Amendment{Region: &holm}).Draft()))
	if err != nil {
		t.Fatal(err)
	}
	_, ours = enact(network, ours, charter.Amendment{Region: &holm})
	mend, _ := enact(network, ours, charter.Amendment{Mends: true})
	if _, err := theirs.Amend(mend); err != nil {
		t.Error(err)
	}
}

func TestOnlyARegionAddedAtLevel3IsDisplacedAndOnlyInANewGeneration(t *testing.T) {
	network := chartertest.New("rivals", 2)
	network.Charter.Level = charter.Level2
	_, network.Charter = enact(network, network.Charter, charter.Amendment{Region: new(network.NewRegion(3))})
	_, network.Charter = enact(network, network.Charter, network.SwitchAmendment())
	_, network.Charter = enact(network, network.Charter, charter.Amendment{Region: new(network.NewRegion(4))})
	for id := charter.RegionID(2); id <= 4; id++ {
		for generation := range uint32(3) {
			rival := chartertest.New("other keys", 2).NewRegion(id)
			rival.Name, rival.Generation = "voe", generation
			_, err := network.Charter.Preview(network.Charter.Next(charter.Amendment{Region: &rival}))
			if (err == nil) != (id == 4 && generation == 1) {
				t.Errorf("displacing region %d in generation %d: %v", id, generation, err)
			}
		}
	}
}

func TestExactlyOneOfTwoBranchesHasMostFoundingRegions(t *testing.T) {
	for founders := 1; founders <= 4; founders++ {
		network := chartertest.New("rivals", founders)
		_, network.Charter = enact(network, network.Charter, charter.Amendment{Region: new(network.NewRegion(9))})
		for split := range 1 << founders {
			sides := [2][]charter.RegionID{{9}, {9}}
			for i := range founders {
				sides[split>>i&1] = append(sides[split>>i&1], charter.RegionID(i+1), charter.RegionID(i+1))
			}
			if network.Charter.IsFoundersMajority(sides[0]) == network.Charter.IsFoundersMajority(sides[1]) {
				t.Errorf("both or neither of %v", sides)
			}
		}
	}
}

func TestAnotherRouteCannotExcuseItselfByAMend(t *testing.T) {
	network := chartertest.New("routes", 1)
	_, ours := enact(network, network.Charter, charter.Amendment{Reason: "first"})
	_, ours = enact(network, ours, charter.Amendment{Reason: "second"})
	_, theirs := enact(network, network.Charter, charter.Amendment{Reason: "rival"})
	_, theirs = enact(network, theirs, charter.Amendment{Mends: true, Rivals: theirs.RivalsWith(ours)})
	if err := ours.CheckSameRoute(theirs); !errors.Is(err, charter.ErrForked) {
		t.Errorf("with a mend of its own: %v", err)
	}
	_, theirs = enact(network, theirs, charter.Amendment{Mends: true, Rivals: theirs.RivalsWith(ours)})
	if err := ours.CheckSameRoute(theirs); err != nil {
		t.Errorf("with a mend by the trustees in office: %v", err)
	}
}

func TestAMendExcusesOnlyTheRoutesThatItsSignersKnew(t *testing.T) {
	network := chartertest.New("routes", 1)
	_, ours := enact(network, network.Charter, charter.Amendment{Reason: "ours"})
	_, theirs := enact(network, network.Charter, charter.Amendment{Reason: "theirs"})
	_, invented := enact(network, network.Charter, charter.Amendment{Reason: "made up later"})
	mend, mended := enact(network, ours, charter.Amendment{Mends: true, Rivals: ours.RivalsWith(theirs)})

	for _, home := range []*charter.Charter{mended, must(theirs.Amend(mend))} {
		for _, backup := range []*charter.Charter{ours, theirs, mended, must(theirs.Amend(mend))} {
			if err := home.CheckSameRoute(backup); err != nil {
				t.Errorf("a route that the mend names: %v", err)
			}
		}
		for _, backup := range []*charter.Charter{invented, must(invented.Amend(mend))} {
			if home.CheckSameRoute(backup) == nil {
				t.Error("a route that was made up later passes")
			}
		}
	}
	if ours.CheckSameRoute(must(invented.Amend(mend))) == nil {
		t.Error("a route that was made up later passes at a home that lacks the mend")
	}
}

func TestOnlyAMendNamesRivals(t *testing.T) {
	held := chartertest.New("routes", 1).Charter
	if _, err := held.Preview(held.Next(charter.Amendment{Rivals: []charter.Hash{{1}}})); err == nil {
		t.Error("another amendment may")
	}
}
