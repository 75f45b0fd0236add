package drive

import (
	"os"
	"path/filepath"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

// FuzzInspect offers its input both as a file and as the notice in a sound frame.
func FuzzInspect(f *testing.F) {
	network := chartertest.New("drive", 2)
	source := certificatetest.NewSource(network, 1, 2, certificate.Exports)
	source.Export(certificate.Export{Payer: 1, Payee: 2, Amount: 3})
	parcel, err := cargo.Seal(network.Charter, 1, network.Regions[1].Nodes[1], source.Slice(0, 1))
	check(f, err)
	statement := &certificate.Statement{Network: network.Charter.Network, Region: 2, Number: 1}
	added := network.NewRegion(3)
	f.Add(parcel)
	f.Add(statement.Seal(certificatetest.Sign(network, 2, statement)))
	f.Add(network.Sign(network.Charter.Next(charter.Amendment{Region: &added}).Draft()))

	drive, err := Open(f.TempDir(), network.Charter)
	check(f, err)
	check(f, os.MkdirAll(filepath.Join(drive.root, noticesDir), 0o755))
	f.Fuzz(func(t *testing.T, data []byte) {
		content := append(cargo.FrameNotice(data), data...)
		check(t, os.WriteFile(filepath.Join(drive.root, noticesDir, "from-001.cargo"), content, 0o644))
		contents := drive.Inspect(nil)
		for _, of := range contents.Streams {
			if of.Stream != source.Stream || of.Records != 1 {
				t.Fatalf("%+v passed for genuine", of)
			}
		}
		if contents.Bytes != uint64(len(content)) || contents.Charter.Number > 1 {
			t.Fatalf("%+v", contents)
		}
	})
}
