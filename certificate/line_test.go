package certificate_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

// divisible returns a statement of the first region's about so many peers, and its signed bytes.
func divisible(among *chartertest.Network, peers int) (*certificate.Statement, []byte) {
	s := &certificate.Statement{Network: among.Charter.Network, Region: 1, Number: 7, Balances: 900, Divisible: true}
	for peer := range peers {
		s.Pairs = append(s.Pairs, certificate.Pair{Peer: charter.RegionID(2 + peer), ExportsMade: uint64(peer)})
	}
	return s, s.Seal(certificatetest.Sign(among, 1, s))
}

func TestEachPeersLineVerifiesUnderTheWholeStatementsSignatures(t *testing.T) {
	among := chartertest.New("lines", 14)
	for peers := range 14 {
		whole, signed := divisible(among, peers)
		if _, err := certificate.OpenNotice(among.Charter, signed); err != nil || certificate.CutLine(signed, 1) != nil {
			t.Fatalf("the whole of %d peers: %v, or it has a line about its author", peers, err)
		}
		for _, pair := range whole.Pairs {
			raw := certificate.CutLine(signed, pair.Peer)
			line, err := certificate.OpenLine(among.Charter, raw)
			if err != nil || len(line.Pairs) != 1 || line.Pair(pair.Peer).ExportsMade != pair.ExportsMade || !bytes.Equal(line.Text(), whole.Text()) {
				t.Fatalf("the line of peer %d of %d is %+v: %v", pair.Peer, peers, line, err)
			}
			if _, err := certificate.OpenNotice(among.Charter, raw); err == nil || line.ForksFrom(whole) {
				t.Fatal("a line passed for a whole statement, or for a fork of its own")
			}
		}
	}
}

func TestALineWithAnyBitChangedOrCutShortIsRefused(t *testing.T) {
	among := chartertest.New("lines", 7)
	_, signed := divisible(among, 6)
	raw := certificate.CutLine(signed, 6)
	for bit := range 8 * len(raw) {
		changed := slices.Clone(raw)
		changed[bit/8] ^= 1 << (bit % 8)
		for _, bad := range [][]byte{changed, raw[:bit/8]} {
			if _, err := certificate.OpenLine(among.Charter, bad); err == nil {
				t.Fatalf("accepted with bit %d changed, or cut there", bit)
			}
		}
	}
}

func TestNothingDivisibleIsTakenBeforeTheSwitch(t *testing.T) {
	among := chartertest.New("lines", 3)
	among.AtLevel1()
	whole, signed := divisible(among, 2)
	_, wholeErr := certificate.OpenNotice(among.Charter, signed)
	_, lineErr := certificate.OpenLine(among.Charter, certificate.CutLine(signed, 2))
	if !errors.Is(wholeErr, certificate.ErrUnknownSigner) || !errors.Is(lineErr, certificate.ErrUnknownSigner) {
		t.Errorf("the whole: %v, and the line: %v", wholeErr, lineErr)
	}
	whole.Divisible = false
	if certificate.CutLine(whole.Seal(certificatetest.Sign(among, 1, whole)), 2) != nil {
		t.Error("a line was cut from a statement of level 1")
	}
}
