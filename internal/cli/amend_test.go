package cli

import (
	"fmt"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/signing"
)

// joiner returns a new region's entry, under the id that a drafter would give it.
func joiner(held *charter.Charter, name string) *charter.Region {
	entry := chartertest.New(name, 1).NewRegion(1)
	entry.ID = newSession(&office.Office{Charter: held}, nil).entryFor(name).ID
	entry.Name = name
	return &entry
}

func TestBranchesThatEachAddedARegionCanBeMended(t *testing.T) {
	network := chartertest.New("rivals", 2)
	enact := func(held *charter.Charter, amendment charter.Amendment) *charter.Charter {
		t.Helper()
		if _, err := newSession(&office.Office{Charter: held}, nil).drafts.ReadDraftAmendment(amendment.Draft()); err != nil {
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
	_, err := newSession(&office.Office{Charter: held}, nil).drafts.ReadDraftAmendment(held.Next(charter.Amendment{Region: numbered}).Draft())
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
	if err := signing.CheckJoinerID(held, joiner(held, namesake)); err == nil || !strings.Contains(err.Error(), "that of holm") {
		t.Errorf("adding a name that has Holm's id: %v", err)
	}
}
