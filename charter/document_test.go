package charter_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

func TestNothingCanBeAddedToASignedAmendment(t *testing.T) {
	network := chartertest.New("padding", 1)
	draft := network.Charter.Next(charter.Amendment{Reason: "why"}).Draft()
	signed := network.Sign(draft)
	lines := slices.Collect(bytes.Lines(signed[len(draft)+1:]))
	otherText := must(charter.Sign([]byte("another text\n"), network.Trustees...))
	thirdTrustee := network.Trustees[2].Key().String()
	var misplaced []byte
	for line := range bytes.Lines(otherText) {
		if bytes.Contains(line, []byte(thirdTrustee)) {
			misplaced = line
		}
	}
	for name, padded := range map[string][]byte{
		"a stranger's signature": must(charter.Sign(signed, network.Secret("stranger"))),
		"a false signature":      network.Sign(slices.Concat(draft, []byte("\n"), misplaced)),
		"a repeated line":        slices.Concat(signed, lines[1]),
		"lines out of order":     slices.Concat(draft, []byte("\n"), lines[1], lines[0]),
		"a blank line":           slices.Concat(signed, []byte("\n")),
		"a space":                slices.Concat(draft, []byte("\n "), lines[0], lines[1]),
	} {
		if _, err := network.Charter.Amend(padded); err == nil {
			t.Errorf("with %s it is applied", name)
		}
	}
	must(network.Charter.Amend(signed))
}

func TestEvenTheTrusteesCanWriteAnAmendmentOnlyOneWayAndOnlySoLong(t *testing.T) {
	network := chartertest.New("encodings", 1)
	draft := string(network.Charter.Next(charter.Amendment{Reason: "why"}).Draft())
	for name, edit := range map[string]string{
		"a field given twice": `"reason": "not this", "reason": "why"`,
		"capitals":            `"Reason": "why"`,
		"an escape":           `"reason": "wh\u0079"`,
		"spaces":              `"reason":    "why"`,
		"an unknown field":    `"reason": "why", "more": 1`,
		"a long reason":       `"reason": "` + strings.Repeat("y", charter.MaxAmendmentBytes) + `"`,
	} {
		edited := strings.Replace(draft, `"reason": "why"`, edit, 1)
		if _, err := network.Charter.Amend(network.Sign([]byte(edited))); err == nil {
			t.Errorf("with %s it is applied", name)
		}
	}
}

func TestAnUnsignedAmendmentIsRefusedBeforeItsContentIsLookedAt(t *testing.T) {
	held := chartertest.New("junk", 1).Charter
	junk := held.Next(charter.Amendment{Region: &charter.Region{ID: 9}}).Draft()
	if _, err := held.Amend(junk); err == nil || !strings.Contains(err.Error(), "signatures") {
		t.Errorf("it is refused with %v", err)
	}
}

// A search of a few seconds finds two keys whose 32-bit ids are the same under one name.
func TestTrusteesWhoseKeyIdsCollideCanStillAmend(t *testing.T) {
	network := chartertest.New("collision", 1)
	twins := []*charter.Secret{network.Secret("twin", 5431), network.Secret("twin", 72749)}
	if twins[0].Key().NoteVerifier("trustee").KeyHash() != twins[1].Key().NoteVerifier("trustee").KeyHash() {
		t.Fatal("these keys' ids do not collide")
	}
	_, held := enact(network, network.Charter, charter.Amendment{
		Trustees: &charter.Trustees{Keys: []charter.Key{twins[0].Key(), twins[1].Key()}, Quorum: 2},
	})
	if _, err := held.Amend(must(charter.Sign(held.Next(charter.Amendment{}).Draft(), twins...))); err != nil {
		t.Error(err)
	}
}

func TestACharterIsASignedNoteThatOtherToolsCanVerify(t *testing.T) {
	network := chartertest.New("notes", 1)
	trustee := network.Trustees[0].Key()
	if _, err := note.Open(network.Sign(network.Charter.Draft()), note.VerifierList(trustee.NoteVerifier(trustee.String()))); err != nil {
		t.Error(err)
	}
}
