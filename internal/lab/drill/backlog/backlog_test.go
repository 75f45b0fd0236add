package backlog

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

func makeBacklog(t *testing.T, certificates int, singles bool) *Backlog {
	regions := []localnet.RegionPlan{{}, {Absent: true}, {Absent: true}, {Absent: true}}
	network, err := localnet.Create(localnet.Plan{Dir: t.TempDir(), Regions: regions})
	if err != nil {
		t.Fatal(err)
	}
	b, err := Make(t.Context(), Plan{
		Network: network, Destination: 1, Dir: t.TempDir(), Seed: 1, Certificates: certificates, Singles: singles, Accounts: 100,
		Popular: func(rank int) record.Account { return record.Account{Region: 1, Account: charter.AccountID(1 + rank)} },
	})
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// A survey is what the destination would find on some drives.
type survey struct {
	exports, forged, damaged, checkpoints int
	inOrder                               bool
}

func surveyOf(t *testing.T, b *Backlog, drives ...Drive) survey {
	var frames []byte
	for _, drive := range drives {
		filepath.WalkDir(drive.Dir, func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path)
			frames = append(frames, content...)
			return nil
		})
	}
	var found survey
	var firsts []uint64
	held, checkpoints := cargo.Spans{}, map[certificate.Checkpoint]bool{}
	reader, secrets := cargo.NewReader(bytes.NewReader(frames)), b.plan.Network.Regions[0].Nodes[4].Keys.CargoSecrets()
	for piece, end := reader.Next(); end == nil; piece, end = reader.Next() {
		raw, err := piece.Parcel.Open(secrets)
		if err != nil || piece.Parcel.Verify(b.plan.Network.Charter) != nil {
			t.Fatalf("a parcel would be turned away unopened (%v)", err)
		}
		if slice, err := certificate.Verify(b.plan.Network.Charter, raw); err != nil {
			found.forged++
		} else if slice.Stream().Kind == certificate.Exports {
			held.Add(piece.Parcel.Span)
			checkpoints[slice.Checkpoint().Checkpoint] = true
			if slice.Stream().Source == 2 {
				firsts = append(firsts, slice.Records().First)
			}
		}
	}
	for _, set := range held {
		found.exports += int(set.Count())
	}
	found.damaged, found.checkpoints, found.inOrder = int(reader.Skipped().Damaged), len(checkpoints), slices.IsSorted(firsts)
	return found
}

func TestTheDrivesAreAsBadAsAFloodPromises(t *testing.T) {
	const total = 2_000_000
	b := makeBacklog(t, total, false)
	whole, half := surveyOf(t, b, b.Whole), surveyOf(t, b, b.Half)
	if whole.inOrder || whole.damaged == 0 || whole.exports == total || whole.exports < total*97/100 || whole.forged > 0 {
		t.Errorf("the whole drive: %+v", whole)
	}
	if half.exports < total*45/100 || half.exports > total*55/100 || half.checkpoints <= whole.checkpoints {
		t.Errorf("the half drive: %+v", half)
	}
	if mended := surveyOf(t, b, b.Whole, b.Spares); mended.exports != total {
		t.Errorf("with the spares: %+v", mended)
	}
	doomed := 0
	for _, facts := range b.Facts(0) {
		doomed += len(slices.DeleteFunc(facts.Fates, func(fate record.Fate) bool { return fate == record.MustImport }))
	}
	if doomed < total*9/1000 || doomed > total*11/1000 {
		t.Errorf("%d are cancelled or refused", doomed)
	}
}

func TestEachSingleHasItsOwnCheckpointAndItsOwnForgery(t *testing.T) {
	b := makeBacklog(t, 400, true)
	if found := surveyOf(t, b, b.Whole, b.Spares); found.exports != 400 || found.checkpoints != 400 || found.forged != 400 {
		t.Errorf("%+v", found)
	}
}
