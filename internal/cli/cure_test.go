package cli

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/signing"
)

// cureOf restarts region 1, and replaces every cargo key and so many checkpoint keys.
func cureOf(network *chartertest.Network, checkpointKeys int) charter.Amendment {
	entry := *network.Charter.Region(1)
	entry.Generation++
	entry.Nodes = slices.Clone(entry.Nodes)
	for i := range entry.Nodes {
		fresh := network.NodeKeys("fresh", i).Public(entry.Nodes[i].ID)
		entry.Nodes[i].CargoKey = fresh.CargoKey
		if i < checkpointKeys {
			entry.Nodes[i].CheckpointKey = fresh.CheckpointKey
		}
	}
	return network.Charter.Next(charter.Amendment{Region: &entry, Reason: "a break-in"})
}

func TestASignerIsToldWhenACureKeepsStolenKeys(t *testing.T) {
	network := chartertest.New("cure", 2)
	const warning = "no cure for stolen keys"
	if shown := signing.DescribeAmendment(network.Charter, cureOf(network, 2)); !strings.Contains(shown, warning) {
		t.Errorf("three keys stay, and the signer is shown:\n%s", shown)
	}
	if shown := signing.DescribeAmendment(network.Charter, cureOf(network, 5)); strings.Contains(shown, warning) {
		t.Errorf("no key stays, and the signer is shown:\n%s", shown)
	}
}

func TestACertificateUnderVoidKeysIsNotCalledGenuine(t *testing.T) {
	network := chartertest.New("cure", 2)
	thief := certificatetest.NewSource(network, 1, 2, certificate.Exports)
	thief.Export(certificate.Export{Payer: 1, Payee: 1, Amount: 1_000_000})
	cured, err := network.Charter.Preview(cureOf(network, 5))
	if err != nil {
		t.Fatal(err)
	}
	s := newSession(&office.Office{Charter: cured}, io.Discard)
	if err := s.verify(thief.Slice(0, 1)); !errors.Is(err, certificate.ErrVoidKeys) {
		t.Errorf("verifying gives %v", err)
	}
}
