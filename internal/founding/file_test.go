package founding_test

import (
	"encoding/pem"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/order"
)

// A trustee signs every order in the file, and is shown only each region's first issue.
func TestAFoundingFileHidesNoOtherOrder(t *testing.T) {
	c := chartertest.New("founding", 2).Charter
	first := order.Order{Network: c.Network, Region: 1, ID: order.NewID(), NotAfter: 1, Body: order.Issue{Number: 1, Amount: 100}}
	parse := func(second order.Order) (*founding.File, error) {
		certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte{1}})
		file := founding.File{Document: c.Draft(), Certificates: slices.Repeat([][]byte{certificate}, 2*charter.RegionSize)}
		for _, unsigned := range []order.Order{first, second} {
			signed, err := unsigned.With()
			if err != nil {
				t.Fatal(err)
			}
			file.Issues = append(file.Issues, signed)
		}
		return founding.Parse(file.Bytes())
	}
	sound := first
	sound.Region = 2
	if file, err := parse(sound); err != nil || file.Supply() != 200 {
		t.Fatalf("two first issues: %v", err)
	}
	for name, change := range map[string]func(*order.Order){
		"a second for one region":    func(o *order.Order) { o.Region = 1 },
		"a later issue":              func(o *order.Order) { o.Body = order.Issue{Number: 2, Amount: 100} },
		"a cap":                      func(o *order.Order) { o.Body = order.SetCap{Source: 1, Cap: 100} },
		"another network's":          func(o *order.Order) { o.Network = charter.NewNetworkID() },
		"a region that may come":     func(o *order.Order) { o.Region = 3 },
		"one that never expires":     func(o *order.Order) { o.NotAfter = 0 },
		"one that awaits a restore":  func(o *order.Order) { o.Generation = 1 },
		"one that overflows the sum": func(o *order.Order) { o.Body = order.Issue{Number: 1, Amount: charter.MaxAmount} },
	} {
		second := sound
		change(&second)
		if _, err := parse(second); err == nil {
			t.Errorf("it may hold %s", name)
		}
	}
}

func TestACheckCodeStandsForEveryKeyAndAddressInAnyOrder(t *testing.T) {
	network := chartertest.New("codes", 1)
	want := founding.CheckCode(network.Charter.Regions[0])
	stranger := charter.NewSecret().Key()
	codeAfter := func(change func(*charter.Region)) string {
		region := network.Charter.Regions[0]
		region.Nodes, region.Registrars = slices.Clone(region.Nodes), slices.Clone(region.Registrars)
		change(&region)
		return founding.CheckCode(region)
	}
	if got := codeAfter(func(r *charter.Region) { r.ID, r.Hostname = 9, "elsewhere"; slices.Reverse(r.Registrars) }); got != want {
		t.Errorf("the secretary's code is %s, and the region's %s", got, want)
	}
	for name, change := range map[string]func(*charter.Region){
		"name":      func(r *charter.Region) { r.Name = "other" },
		"node key":  func(r *charter.Region) { r.Nodes[4].CheckpointKey = stranger },
		"address":   func(r *charter.Region) { r.Nodes[2].Link = "10.9.9.9:1" },
		"registrar": func(r *charter.Region) { r.Registrars[0] = stranger },
		"offices":   func(r *charter.Region) { r.Treasurers, r.Operators = r.Operators, r.Treasurers },
	} {
		if codeAfter(change) == want {
			t.Errorf("a change of %s keeps the code", name)
		}
	}
}
