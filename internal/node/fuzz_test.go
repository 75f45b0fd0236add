package node

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

var fuzzed = chartertest.New("fuzz", 2)

// emptyReplica is a node of region 1 that has applied nothing.
func emptyReplica(t testing.TB) *Replica {
	books, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: fuzzed.Charter, Region: 1, Memory: store.Tiny})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { books.Close() })
	r, _ := NewReplica(books, 1, fuzzed.Regions[1].Nodes[1])
	return r
}

// loneReplica is a node of region 1 whose treasury has exported 5 of its 100.
func loneReplica(t testing.TB) *Replica {
	r := emptyReplica(t)
	r.Random = rand.NewChaCha8([32]byte{})
	issue := inTreasury(1, order.Issue{Number: 1, Amount: 100}, fuzzed.Trustees...)
	export := inTreasury(2, order.Pay{To: charter.Address{Region: 2}, Amount: 5}, fuzzed.Regions[1].Treasurer)
	if err := applyNext(r, r.WithEntropy(ProposeOrders(issue, export)), ProposeStatement()); err != nil {
		t.Fatal(err)
	}
	return r
}

func inTreasury(id byte, body order.Body, secrets ...*charter.Secret) *order.Signed {
	signed, _ := order.Order{Network: fuzzed.Charter.Network, Region: 1, ID: order.ID{id}, Body: body}.Sign(secrets...)
	return signed
}

func applyNext(r *Replica, proposals ...[]byte) error {
	index := r.Store.Applied().Index + 1
	_, err := r.Apply(consensus.Run{Entries: []consensus.Entry{{Index: index, Proposals: proposals}}, Index: index})
	return err
}

func FuzzNoProposalBreaksTheLedgerOrIssuesSupply(f *testing.F) {
	source := certificatetest.NewSource(fuzzed, 2, 1, certificate.Exports)
	source.Export(certificate.Export{Payer: 1, Amount: 3})
	unapproved, _ := inTreasury(3, order.Issue{Number: 2, Amount: 1}).With(
		order.Signer{Key: fuzzed.Trustees[0].Key()}, order.Signer{Key: fuzzed.Trustees[1].Key()})
	f.Add(ProposeSlices(source.Slice(0, 1)))
	f.Add(ProposeOrders(unapproved))
	for _, body := range []order.Body{
		order.Pay{To: charter.Address{Region: 2}, Amount: 1}, order.Cancel{Destination: 2}, order.Refund{Posting: 1, Amount: 1},
		order.PayMany{Shares: []order.Share{{Amount: 1}}}, order.Standing{Region: 2, Cap: 1, Low: 1, High: 1}, order.SendHome{Region: 2},
		order.Open{Members: []order.Member{{}}}, order.Recover{Account: 1}, order.Close{Account: 1}, order.RevokeKey{},
	} {
		f.Add(ProposeOrders(inTreasury(3, body, append([]*charter.Secret{fuzzed.Regions[1].Treasurer}, fuzzed.Regions[1].Registrars...)...)))
	}
	f.Fuzz(func(t *testing.T, proposal []byte) {
		r := loneReplica(t)
		if err := applyNext(r, proposal, proposal, ProposeStatement()); err != nil && !errors.Is(err, errNewerProposal) {
			t.Fatal(err)
		}
		err := r.Store.View(func(view *store.View) error {
			if totals := view.Totals(); totals.Issued != 100 || totals.Balances+totals.Pending > 103 {
				t.Errorf("the totals are %+v", totals)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}

func FuzzAnAppealGetsOnlyWhatIsTrueSigned(f *testing.F) {
	n := &Node{Replica: loneReplica(f), life: context.Background()}
	checkpoint, _ := n.Checkpoint(certificate.Stream{Source: 1, Destination: 2, Kind: certificate.Exports})
	notes := []certificate.Note{checkpoint}
	if statement, _ := n.Unsigned(); statement != nil {
		notes = append(notes, statement)
	}
	for _, seed := range []appeal{n.appealFor(notes), {Digests: true}} {
		request, _ := json.Marshal(seed)
		f.Add(request, []byte(nil))
	}
	compact, _ := checkpoint.AppendBinary(nil)
	f.Add([]byte("{}"), compact)
	impatient, cancel := context.WithCancel(context.Background())
	cancel()
	f.Fuzz(func(t *testing.T, request, compact []byte) {
		_, _ = n.serveCall(impatient, 2, request, nil)
		var asked certificate.Checkpoint
		if n.reply(impatient, appeal{Sign: []signable{{Checkpoint: compact}}}).Signatures[0].Node == 0 {
			return
		}
		if asked.UnmarshalBinary(compact) != nil || asked.Size > 0 && asked != checkpoint {
			t.Errorf("it signed %+v", asked)
		}
	})
}
