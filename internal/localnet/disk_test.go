package localnet_test

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

const (
	sizedAccounts = 300_000
	sizedPayments = 512 * 1000
)

// BenchmarkDisk gives the manual's figures for sizing a disk. Payments are
// random and have no memo.
func BenchmarkDisk(b *testing.B) {
	network, err := localnet.Create(localnet.Plan{Dir: b.TempDir(), Regions: localnet.Regions(2)})
	check(b, err)
	defer network.Close()
	network.Binary, err = localnet.Build(b.Context(), b.TempDir())
	check(b, errors.Join(err, network.Start(b.Context())))
	here, there := network.Regions[0], network.Regions[1]
	secrets, keys := make([]*charter.Secret, sizedAccounts), make([]charter.Key, sizedAccounts)
	for i := range secrets {
		secrets[i] = charter.NewSecret()
		keys[i] = secrets[i].Key()
	}
	began := time.Now()
	for _, region := range network.Regions {
		_, err := region.Populate(b.Context(), keys, 1_000_000)
		check(b, err)
	}
	b.ReportMetric(time.Since(began).Seconds()/2, "s/populate")

	opened, abroad := storeBytes(b, here), storeBytes(b, there)
	pay(b, network, secrets, here.ID)
	paid := storeBytes(b, here)
	pay(b, network, secrets, there.ID)
	for status := (client.Status{}); len(status.Peers) == 0 || status.Peers[0].Pending > 0; time.Sleep(time.Second) {
		status, err = here.Client().As(here.Operator).Status(b.Context())
		check(b, err)
	}
	b.ReportMetric(opened/sizedAccounts, "B/account")
	b.ReportMetric((paid-opened)/sizedPayments, "B/payment")
	b.ReportMetric((storeBytes(b, here)-paid)/sizedPayments, "B/export")
	b.ReportMetric((storeBytes(b, there)-abroad)/sizedPayments, "B/import")
}

func pay(b *testing.B, network *localnet.Network, secrets []*charter.Secret, to charter.RegionID) {
	from, batch := network.Regions[0], make([]*order.Signed, 512)
	for range sizedPayments / len(batch) {
		for i := range batch {
			payer, payee := rand.N(sizedAccounts), rand.N(sizedAccounts)
			signed, err := order.Order{
				Network: network.Charter.Network, Region: from.ID, Account: charter.AccountID(payer + 1), ID: order.NewID(),
				Body: order.Pay{To: charter.Address{Region: to, Account: charter.AccountID(payee + 1)}, Amount: 1 + rand.N[charter.Amount](5000)},
			}.Sign(secrets[payer])
			check(b, err)
			batch[i] = signed
		}
		for _, result := range from.Client().SubmitBatch(b.Context(), batch) {
			if !errors.Is(result.Err, client.ErrRefused) { // One in 300,000 pays itself.
				check(b, result.Err)
			}
		}
	}
}

// storeBytes stops a node, which flushes its store, and measures that.
func storeBytes(b *testing.B, region *localnet.Region) (total float64) {
	node := region.Nodes[0]
	check(b, node.Stop())
	check(b, filepath.Walk(filepath.Join(node.DataDir(), "store"), func(_ string, file fs.FileInfo, err error) error {
		if err == nil {
			total += float64(file.Size())
		}
		return err
	}))
	check(b, errors.Join(node.Start(), node.WaitReady(b.Context())))
	return total
}
