package charter_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

func TestACharterNeedsAQuorumOfDistinctTrustees(t *testing.T) {
	network := chartertest.New("quorum", 2)
	once := must(charter.Sign(network.Charter.Draft(), network.Trustees[0]))
	lastLine := once[bytes.LastIndex(once, []byte("\n\n"))+2:]
	for name, document := range map[string][]byte{
		"unsigned":           network.Charter.Draft(),
		"one trustee":        once,
		"one trustee, twice": slices.Concat(once, lastLine),
		"and a stranger":     must(charter.Sign(once, network.Secret("stranger"))),
	} {
		if _, err := charter.Open(document); err == nil {
			t.Errorf("%s: opened", name)
		}
	}
	opened, err := charter.Open(must(charter.Sign(once, network.Trustees[2])))
	if err != nil || !reflect.DeepEqual(opened, network.Charter) {
		t.Fatalf("signed by two, one after the other: %+v, %v", opened, err)
	}
}

func TestNoFlippedBitChangesWhatACharterSays(t *testing.T) {
	network := chartertest.New("flips", 1)
	document := network.Sign(network.Charter.Draft())
	for i := range document {
		damaged := slices.Clone(document)
		damaged[i] ^= 1 << (i % 8)
		if opened, err := charter.Open(damaged); err == nil && !reflect.DeepEqual(opened, network.Charter) {
			t.Fatalf("byte %d: opened as %+v", i, opened)
		}
	}
}

func TestACharterThatCouldNotRunIsRefused(t *testing.T) {
	for want, spoil := range map[string]func(*charter.Charter){
		"needs 5":        func(c *charter.Charter) { c.Regions[0].Nodes = c.Regions[0].Nodes[:4] },
		"used twice":     func(c *charter.Charter) { c.Regions[0].Nodes[1].CheckpointKey = c.Regions[0].Nodes[0].CheckpointKey },
		"shares its id":  func(c *charter.Charter) { c.Regions[1].Name = "r1" },
		"could move":     func(c *charter.Charter) { c.Regions[0].Operators = c.Regions[0].Treasurers },
		"cannot form":    func(c *charter.Charter) { c.Trustees.Quorum = 4 },
		"key is missing": func(c *charter.Charter) { c.Regions[0].Nodes[0].CargoKey = charter.Key{} },
	} {
		spoiled := chartertest.New("spoiled", 2).Charter
		spoil(spoiled)
		if err := spoiled.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// replacing returns the next amendment, which puts a new node in the given place.
func replacing(network *chartertest.Network, held *charter.Charter, place int, id charter.NodeID) charter.Amendment {
	region := held.Regions[0]
	region.Nodes = slices.Clone(region.Nodes)
	region.Nodes[place] = network.NodeKeys("new", id).Public(id)
	return held.Next(charter.Amendment{Region: &region})
}

func TestReplacingANodeBeginsAnEpochAndKeepsTheOldOne(t *testing.T) {
	network := chartertest.New("epochs", 2)
	amended := must(network.Charter.Amend(network.Sign(replacing(network, network.Charter, 0, 6).Draft())))
	region := amended.Region(1)
	if region.Epoch != 1 || region.NodesAt(1)[0].ID != 6 || region.NodesAt(0)[0].ID != 1 || region.NodesAt(2) != nil {
		t.Errorf("amended region: %+v", region)
	}
	if network.Charter.Region(1).Node(1) == nil || network.Charter.Number != 0 {
		t.Error("the earlier charter changed")
	}
	if _, err := amended.Preview(replacing(network, amended, 1, 1)); err == nil {
		t.Error("a retired node's id was used again")
	}
}

func TestAFormerNodesSuccessorIsWhoeverHoldsItsPlaceNow(t *testing.T) {
	network := chartertest.New("successors", 1)
	held := network.Charter
	for i, place := range []int{4, 1, 4} {
		amendment := replacing(network, held, place, charter.NodeID(6+i))
		held = must(held.Preview(amendment))
	}
	for former, want := range map[charter.NodeID]charter.NodeID{5: 8, 6: 8, 2: 7, 1: 0, 8: 0, 9: 0} {
		if got := held.Region(1).Successor(former); got != want {
			t.Errorf("node %d is succeeded by %d, and not %d", former, got, want)
		}
	}
}

func TestAmendmentsApplyOnceInOrderAndOnlyWhenSigned(t *testing.T) {
	network := chartertest.New("order", 1)
	draft := replacing(network, network.Charter, 0, 6).Draft()
	amended := must(network.Charter.Amend(network.Sign(draft)))
	second := network.Sign(replacing(network, amended, 1, 7).Draft())

	if _, err := network.Charter.Amend(must(charter.Sign(draft, network.Trustees[0]))); err == nil {
		t.Error("one trustee amended the charter")
	}
	if _, err := amended.Amend(network.Sign(draft)); !errors.Is(err, charter.ErrAlreadyAmended) {
		t.Errorf("repeated: %v", err)
	}
	if _, err := network.Charter.Amend(second); !errors.Is(err, charter.ErrAmendmentEarly) {
		t.Errorf("early: %v", err)
	}
	both := replacing(network, amended, 1, 7)
	both = network.Charter.Next(both)
	if _, err := network.Charter.Preview(both); err == nil {
		t.Error("two nodes were replaced at once")
	}
}

func TestADigitTooManyInALongAddressIsCalledATypo(t *testing.T) {
	network := chartertest.New("addresses", 3).Charter
	text := network.FormatAddress(charter.Address{Region: 2, Account: 1_501_677_979})
	if _, err := network.ParseAddress(strings.Replace(text, "-", "-1", 1)); !errors.Is(err, charter.ErrAddress) || !strings.Contains(err.Error(), "has a typo") {
		t.Errorf("it is told %v", err)
	}
}

func TestAnyOneTypoInAnAddressIsCaught(t *testing.T) {
	network := chartertest.New("addresses", 3).Charter
	address := charter.Address{Region: 2, Account: 104_729}
	text := network.FormatAddress(address)
	if got, err := network.ParseAddress(" " + strings.ToUpper(text)); got != address || err != nil {
		t.Fatalf("%s: %v, %v", text, got, err)
	}
	for i := range len(text) {
		for _, typed := range "0123456789abcdefghijklmnopqrstuvwxyz" {
			typo := text[:i] + string(typed) + text[i+1:]
			if got, err := network.ParseAddress(typo); err == nil && got != address {
				t.Errorf("%s is read as %v", typo, got)
			}
		}
	}
	if _, err := chartertest.New("another", 3).Charter.ParseAddress(text); !errors.Is(err, charter.ErrAddress) {
		t.Errorf("in another network: %v", err)
	}
}

func FuzzDocuments(f *testing.F) {
	network := chartertest.New("fuzz", 1)
	f.Add(network.Sign(network.Charter.Draft()))
	f.Add(network.Sign(replacing(network, network.Charter, 0, 6).Draft()))
	f.Add([]byte(network.Charter.FormatAddress(charter.Address{Region: 1, Account: 7})))
	f.Fuzz(func(t *testing.T, document []byte) {
		if opened, err := charter.Open(document); err == nil && !reflect.DeepEqual(opened, network.Charter) {
			t.Errorf("forged a charter: %+v", opened)
		}
		if amended, err := network.Charter.Amend(document); err == nil && amended.Region(1).Node(6) == nil {
			t.Errorf("forged an amendment: %+v", amended)
		}
		if address, err := network.Charter.ParseAddress(string(document)); err == nil && address.Region != 1 {
			t.Errorf("an address in no region: %v", address)
		}
	})
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
