package cli

import (
	"fmt"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

// joiner returns a new region's entry, under the id that a drafter would give it.
func joiner(held *charter.Charter, name string) *charter.Region {
	entry := chartertest.New(name, 1).NewRegion(1)
	entry.ID = (&session{charter: held}).entryFor(name).ID
	entry.Name = name
	return &entry
}

func TestBranchesThatEachAddedARegionCanBeMended(t *testing.T) {
	network := chartertest.New("rivals", 2)
	enact := func(held *charter.Charter, amendment charter.Amendment) *charter.Charter {
		t.Helper()
		if _, err := (&session{charter: held}).readDraftAmendment(amendment.Draft()); err != nil {
			t.Fatal(err)
		}
		amended, err := held.Amend(network.Sign(amendment.Draft()))
		if err != nil {
			t.Fatal(err)
		}
		return amended
	}
	add := func(held *charter.Charter, name string) *charter.Charter {
		return enact(held, held.Next(charter.Amendment{Region: joiner(held, name)}))
	}
	ours := add(add(network.Charter, "holm"), "voe")
	theirs := add(add(network.Charter, "voe"), "holm")
	mend := ours.Next(charter.Amendment{Mends: true})
	if enact(ours, mend).Hash() != enact(theirs, mend).Hash() {
		t.Error("the mended branches differ")
	}
}

func TestNoRegionIsAddedUnderAnotherIDThanItsNames(t *testing.T) {
	network := chartertest.New("rivals", 2)
	held := network.Charter
	numbered := joiner(held, "holm")
	numbered.ID = 3
	_, err := (&session{charter: held}).readDraftAmendment(held.Next(charter.Amendment{Region: numbered}).Draft())
	if err == nil || !strings.Contains(err.Error(), "might never be mended") {
		t.Errorf("signing for the next free id: %v", err)
	}

	held, err = held.Preview(held.Next(charter.Amendment{Region: joiner(held, "holm")}))
	if err != nil {
		t.Fatal(err)
	}
	namesake := "voe"
	for i := 0; held.JoinerID(namesake) != held.JoinerID("holm"); i++ {
		namesake = fmt.Sprint("voe", i)
	}
	if err := checkJoinerID(held, joiner(held, namesake)); err == nil || !strings.Contains(err.Error(), "that of holm") {
		t.Errorf("adding a name that has Holm's id: %v", err)
	}
}
