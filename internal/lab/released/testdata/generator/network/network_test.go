// Package network tells a story on the release's real nodes, and keeps their disks as they are halfway through it.
package network

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/lab/released"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

var to = flag.String("to", "", "the archive to write")

var (
	names    = [][]string{{"Ada", "Ben", "Dan"}, {"Cai", "Eve", "Fay"}}
	ada, ben = charter.Address{Region: 1, Account: 1}, charter.Address{Region: 1, Account: 2}
	cai, eve = charter.Address{Region: 2, Account: 1}, charter.Address{Region: 2, Account: 2}
)

type story struct {
	*testing.T
	*released.Network
	notes released.Notes
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *story) check(err error) { s.Helper(); released.Check(s, err) }

func (s *story) sign(at charter.Address, body order.Body, secrets ...*charter.Secret) *order.Signed {
	generation := s.Ports[at.Region-1].Node.Charter().Region(at.Region).Generation
	unsigned := order.Order{Network: s.Charter.Network, Region: at.Region, Account: at.Account, ID: order.NewID(), Body: body, Generation: generation}
	signed := must(unsigned.Sign(secrets...))
	s.notes.Orders = append(s.notes.Orders, signed.Bytes())
	return signed
}

func (s *story) do(at charter.Address, body order.Body, secrets ...*charter.Secret) {
	if secrets == nil {
		secrets = append(secrets, s.Secret(names[at.Region-1][at.Account-1]))
	}
	if answer := s.Submit(s.sign(at, body, secrets...)); answer.Err != nil || answer.Receipt.Refusal != ledger.Accepted {
		s.Fatalf("%s: %+v", body.Kind(), answer)
	}
}

func (s *story) found() {
	for i, port := range s.Ports {
		for _, config := range port.Configs {
			s.check(node.Found(config))
		}
		port.Start()
		treasury := charter.Address{Region: charter.RegionID(i + 1)}
		officers := s.Regions[treasury.Region]
		s.do(treasury, order.Issue{Number: 1, Amount: 3500}, s.Trustees[:2]...)
		for j, name := range names[i] {
			s.do(treasury, order.Open{Members: []order.Member{{Key: s.Secret(name).Key(), Name: name}}}, officers.Registrars[0])
			s.do(treasury, order.Pay{To: charter.Address{Region: treasury.Region, Account: charter.AccountID(j + 1)}, Amount: 1000}, officers.Treasurer)
		}
	}
}

// restore loses region 1, and returns the number of its fence.
func (s *story) restore(from []byte) (fence charter.Time) {
	lost := s.Ports[0]
	lost.Stop()
	for _, config := range lost.Configs {
		s.check(os.RemoveAll(config.DataDir))
		_, _, err := node.RestoreRegion(config, bytes.NewReader(from))
		s.check(err)
	}
	lost.Start()
	nodetest.Eventually(s, "a numbered fence", func(context.Context) bool {
		s.check(lost.Node.Store.Read(func(l *ledger.Ledger) { fence = l.Fence().Number }))
		return fence != 0
	})
	region := *s.Charter.Region(1)
	region.Generation++
	restart := s.Sign(s.Charter.Next(charter.Amendment{Region: &region, Fence: fence, Destroyed: true}).Draft())
	for _, port := range s.Ports {
		s.check(port.Node.Notice(s.Context(), restart))
	}
	return fence
}

func (s *story) backUp(port *released.Port) {
	key := must(backup.NewKey())
	s.check(os.WriteFile(filepath.Join(s.Dir, released.BackupKeyFile), key, 0o600))
	dir := backup.Dir{FS: vfs.Default, Path: filepath.Join(s.Dir, released.BackupDir), Key: must(backup.ParseKey(key))}
	added := must(dir.Add(func(held store.Held) (io.ReadCloser, error) {
		var increment bytes.Buffer
		err := port.Node.BackupIncrement(s.Context(), &increment, held)
		return io.NopCloser(&increment), err
	}, nil))
	s.notes.BackupDigest = uint64(added.Digest)
}

func (s *story) tell() {
	s.found()
	s.do(ada, order.LoadPurse{Region: 2, Amount: 400})
	s.do(ben, order.LoadPurse{Region: 2, Amount: 200})
	s.do(cai, order.LoadPurse{Region: 1, Amount: 300})
	s.do(eve, order.LoadPurse{Region: 1, Amount: 100})
	s.Settle()
	s.do(charter.Address{Region: 2, Account: 4}, order.Pay{To: cai, Amount: 50}, s.Secret("Ada"))

	var before bytes.Buffer
	s.check(s.Ports[0].Node.Backup(s.Context(), &before))
	remembered := len(s.notes.Orders)
	s.do(ada, order.Pay{To: cai, Amount: 30})
	s.do(ben, order.Pay{To: eve, Amount: 20})
	s.notes.Orders = s.notes.Orders[:remembered]
	s.do(cai, order.Pay{To: ben, Amount: 7})
	s.do(eve, order.Pay{To: ada, Amount: 3})
	s.Settle()

	fence := s.restore(before.Bytes())
	due := recovery.Corrections(s.Ports[0].Node.Charter(), 1, s.confirmations()).Corrections
	if len(due) != 4 {
		s.Fatalf("the corrections are %+v", due)
	}
	treasury := charter.Address{Region: 1}
	s.do(treasury, order.Reconcile{Exports: due[1:3], Reason: "fire"}, s.Trustees[:2]...)
	s.do(treasury, order.Reconcile{Fence: fence, StatesCaps: true}, s.Trustees[:2]...)
	s.do(treasury, order.Reconcile{Exports: []order.ExportCorrection{due[0], due[3]}, Reason: "fire"}, s.Trustees[:2]...)
	s.do(treasury, order.Reconcile{Reconciled: []order.Pair{{Peer: 2, Generation: 1}}}, s.Trustees[:2]...)
	s.Settle()
	time.Sleep(3 * time.Second) // Volumes close, and are sealed.
	s.backUp(s.Ports[1])

	// A restart flushes every store, so that what follows is in the logs alone.
	for _, port := range s.Ports {
		port.Stop()
		for i := range port.Configs {
			port.Configs[i].VolumeBytes = 0
		}
		port.Start()
	}
	s.do(ben, order.SendHome{Region: 2})
	s.do(cai, order.SendHome{Region: 1})
	s.do(ada, order.LoadPurse{Region: 2, Amount: 60})
	s.do(ada, order.Pay{To: eve, Amount: 11})
	s.do(eve, order.Pay{To: ada, Amount: 5})
	s.check(os.Mkdir(filepath.Join(s.Dir, released.DriveDir), 0o700))
	for _, port := range s.Ports {
		must(s.Drive().Load(s.Context(), port.Node.Region(), port, cargo.Wanted{}, nil))
	}
}

func TestMakeTheStoppedNetwork(t *testing.T) {
	founding := chartertest.New(released.Seed, 2).Charter
	founding.NumberedInOrder = charter.MaxAccounts
	for _, region := range founding.Regions {
		for i := range region.Nodes { // Each run maps these names to addresses of its own.
			region.Nodes[i].Peer = fmt.Sprintf("%s-%d.invalid:7000", region.Name, i+1)
		}
	}
	s := &story{T: t, Network: released.At(t, t.TempDir(), founding, time.Now())}
	s.tell()

	// The disks are copied under idle nodes, and so are as a crash would leave them.
	time.Sleep(time.Second)
	kept := t.TempDir()
	s.check(os.CopyFS(kept, os.DirFS(s.Dir)))
	s.notes.Founding, s.notes.Stopped, s.notes.Digests = founding.Draft(), time.Now(), map[charter.RegionID]uint64{}
	for _, port := range released.At(t, kept, founding, time.Now()).Ports {
		config := port.Configs[0]
		s.notes.Digests[config.Region] = uint64(released.Salvage(t, config, node.WholeLog).Snapshot.Digest)
	}
	s.notes.Ending = s.Resume(s.notes.Orders)
	s.check(os.WriteFile(filepath.Join(kept, released.NotesFile), must(json.MarshalIndent(s.notes, "", "\t")), 0o600))

	var archive bytes.Buffer
	packed := zip.NewWriter(&archive)
	s.check(packed.AddFS(os.DirFS(kept)))
	s.check(packed.Close())
	s.check(os.WriteFile(*to, archive.Bytes(), 0o644))
}

// confirmations returns each region's whole confirmation to the other.
func (s *story) confirmations() *recovery.Confirmations {
	var held recovery.Confirmations
	for i, port := range s.Ports {
		for _, outward := range []bool{true, false} {
			for page := (ledger.Page{Peer: charter.RegionID(2 - i), Outward: outward}); ; {
				unsigned, _, err := port.Node.Confirmation(page)
				if err != nil {
					break
				}
				sealed, err := port.Node.Confirm(nodetest.Patience(s), page)
				s.check(err)
				s.check(held.Add(port.Node.Charter(), sealed))
				page.First = unsigned.Covers.End
			}
		}
	}
	return &held
}
