package charter_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

func TestACharterOfLevel1NamesNoLevel(t *testing.T) {
	n := chartertest.New("levels", 1)
	n.AtLevel1()
	if bytes.Contains(n.Charter.Draft(), []byte(`"level"`)) || n.Charter.Switched() {
		t.Errorf("a program of level 1 would refuse\n%s", n.Charter.Draft())
	}
	for _, level := range []charter.Level{charter.Level1, charter.NewestLevel + 1} {
		if n.Charter.Level = level; n.Charter.Check() == nil {
			t.Errorf("a charter that names level %d passed", level)
		}
	}
}

func TestTheNetworkSwitchesOnlyOnEveryRegionsWord(t *testing.T) {
	n := chartertest.New("levels", 3)
	n.AtLevel1()
	amend := func(c *charter.Charter, change charter.Amendment) (*charter.Charter, error) {
		return c.Amend(n.Sign(c.Next(change).Draft()))
	}
	rehearsal := chartertest.New("levels", 3)
	rehearsal.Charter.Network[0]++
	for name, spoil := range map[string]func(*charter.Amendment){
		"one region twice":         func(a *charter.Amendment) { a.Activations[2] = a.Activations[1] },
		"another region's word":    func(a *charter.Amendment) { a.Activations[2].Signature = a.Activations[1].Signature },
		"another network's word":   func(a *charter.Amendment) { a.Activations[2] = rehearsal.SwitchAmendment().Activations[2] },
		"an epoch that is to come": func(a *charter.Amendment) { a.Activations[2].Epoch++ },
		"a level too far":          func(a *charter.Amendment) { a.Level++ },
		"no level":                 func(a *charter.Amendment) { a.Level = 0 },
	} {
		change := n.SwitchAmendment()
		spoil(&change)
		if _, err := amend(n.Charter, change); err == nil {
			t.Errorf("a switch with %s passed", name)
		}
	}
	early := n.SwitchAmendment()
	early.Activations = slices.Delete(early.Activations, 1, 2)
	if _, err := amend(n.Charter, early); !errors.Is(err, charter.ErrNotActivated) {
		t.Errorf("a switch without one region's word gave %v", err)
	}
	switched, err := amend(n.Charter, n.SwitchAmendment())
	if err != nil || !switched.Switched() || n.Charter.Switched() {
		t.Fatalf("the switch gave %v", err)
	}
	if _, err := amend(switched, n.SwitchAmendment()); err == nil {
		t.Error("the network switched twice")
	}
	if later, err := amend(switched, charter.Amendment{Reason: "later"}); err != nil || !later.Switched() {
		t.Errorf("a later amendment gave %v, or undid the switch", err)
	}
}
