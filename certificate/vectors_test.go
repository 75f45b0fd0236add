package certificate_test

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
)

var update = flag.Bool("update", false, "rewrite testdata/; a change there is a change of format")

// A vector is bytes that travel, and what any implementation must make of them.
type vector struct {
	Name    string             `json:"name"`
	Valid   bool               `json:"valid"`
	Bytes   string             `json:"bytes"`
	Signed  string             `json:"signed,omitempty"`
	Salts   []string           `json:"salts,omitempty"`
	Leaves  []string           `json:"leaves,omitempty"`
	Roots   []certificate.Hash `json:"roots,omitempty"` // at each size from the first index to the end
	Meaning []string           `json:"meaning,omitempty"`
}

func sliceVector(name string, source *certificatetest.Source, first, end uint64) vector {
	signed, _ := source.Checkpoint(source.Size()).Note(network.Charter)
	v := vector{Name: name, Valid: true, Bytes: hex.EncodeToString(source.Slice(first, end)), Signed: string(signed)}
	for size := first; size <= end; size++ {
		v.Roots = append(v.Roots, source.HeadAt(size).Root)
	}
	source.Leaves(first, end, func(leaf []byte) bool {
		var record any
		if record, _ = certificate.ParseExport(leaf); source.Stream.Kind == certificate.Controls {
			record, _ = certificate.ParseControl(leaf)
		}
		v.Salts = append(v.Salts, hex.EncodeToString(referenceSalt(source, first+uint64(len(v.Salts)))))
		v.Leaves = append(v.Leaves, hex.EncodeToString(leaf))
		meaning := fmt.Sprintf("%T%+v", record, record)
		if export, _ := record.(certificate.Export); export.Purse != nil {
			meaning = strings.Replace(meaning, fmt.Sprintf("%p", export.Purse), fmt.Sprintf("%+v", *export.Purse), 1)
		}
		v.Meaning = append(v.Meaning, strings.TrimPrefix(meaning, "certificate."))
		return true
	})
	return v
}

func vectors() []vector {
	source, exports := payments(7), exportSource()
	twice, resized, redirected := source.Checkpoint(7), source.Checkpoint(7), source.Checkpoint(7)
	twice.Quorum[2] = twice.Quorum[1]
	resized.Size--
	redirected.Stream.Destination = 3
	invalid := func(name string, raw []byte) vector { return vector{Name: name, Bytes: hex.EncodeToString(raw)} }
	needless := append(source.Slice(0, 1), 0) // A column of no width.
	needless[1] = 6
	noticeVector := func(name string, n *certificate.Statement) vector {
		return vector{Name: name, Valid: true, Bytes: hex.EncodeToString(sealed(n)), Signed: string(n.Text())}
	}
	return []vector{
		sliceVector("a certificate", exports, 0, 1),
		sliceVector("every kind of export", exports, 0, exports.Size()),
		sliceVector("every kind of control record", controlSource(), 0, uint64(len(everyControl))),
		sliceVector("two blocks from the middle of a stream", payments(1000), 333, 400),
		{Name: "a certificate that lists an outage", Valid: true, Bytes: hex.EncodeToString(sliceWithOutages(certificate.Outage{Index: 2, Downtime: 60_000}))},
		noticeVector("a statement", sampleStatement()),
		invalid("one node signed twice", source.SliceUnder(twice, 0, 1)),
		invalid("a size that was not signed", source.SliceUnder(resized, 0, 1)),
		invalid("a destination that was not signed", source.SliceUnder(redirected, 0, 1)),
		invalid("other records under a good checkpoint", exports.SliceUnder(source.Checkpoint(7), 0, 1)),
		invalid("a byte after the end", append(source.Slice(0, 1), 0)),
		sliceVector("a certificate with its id's hash", orderedPayments(7), 2, 3),
		sliceVector("exports from both sides of the switch to level 4", switchedSource(), 9, uint64(2*len(everyExport))),
		invalid("version 6 with no id's hash", needless),
		sliceVector("a cancel request that needs the slice", askingAgain(), 0, 2),
		sliceVector("a purse's reports, and its home's answers", reporting(), 0, 4),
		sliceVector("a grant with a confined key", confiningGrant(), 0, 1),
	}
}

func TestTheFormatsHaveNotChanged(t *testing.T) {
	made, _ := json.MarshalIndent(vectors(), "", "  ")
	if *update {
		err := errors.Join(os.WriteFile("testdata/vectors.json", made, 0o644), os.WriteFile("testdata/charter", network.Sign(network.Charter.Draft()), 0o644))
		if err != nil {
			t.Fatal(err)
		}
	}
	if kept, err := os.ReadFile("testdata/vectors.json"); err != nil || string(kept) != string(made) {
		t.Errorf("this version writes other bytes than testdata/vectors.json holds (%v)", err)
	}
}

func TestTheKeptVectorsAreJudgedByTheKeptCharterAlone(t *testing.T) {
	var kept []vector
	document, _ := os.ReadFile("testdata/charter")
	text, _ := os.ReadFile("testdata/vectors.json")
	c, err := charter.Open(document)
	if err := errors.Join(err, json.Unmarshal(text, &kept)); err != nil {
		t.Fatal(err)
	}
	for _, v := range kept {
		raw, _ := hex.DecodeString(v.Bytes)
		if _, err = certificate.Verify(c, raw); certificate.IsNotice(raw) {
			_, err = certificate.OpenNotice(c, raw)
		}
		if (err == nil) != v.Valid {
			t.Errorf("%s: %v", v.Name, err)
		}
	}
}

// An older program takes a record that it cannot read for a forgery, unless the slice's version warns it.
// So -update does not rewrite these. A digest may be changed in place only for a new example of an old record,
// or for a version that has not yet reached main, since no program in use reads that.
func TestRecordsChangeOnlyWithTheVersionOfSlices(t *testing.T) {
	digests := map[byte]string{3: "77ae2f0fc48eea1e", 4: "c64fe033e39d27af", 5: "9338091d20e48d07", 6: "0e82ff81a0409bcf", 7: "21a1f7cc6a65c715", 8: "8b6995fd5b4e294e"}
	leaves := map[byte][]string{}
	for _, v := range vectors() {
		if raw, _ := hex.DecodeString(v.Bytes); len(v.Leaves) > 0 {
			leaves[raw[1]] = append(leaves[raw[1]], v.Leaves...)
		}
	}
	for version, its := range leaves {
		digest := sha256.Sum256([]byte(strings.Join(its, " ")))
		if got := hex.EncodeToString(digest[:8]); got != digests[version] {
			t.Errorf("the records' digest is %s, and version %d had %q: raise the version", got, version, digests[version])
		}
	}
}
