package localnet_test

import (
	"bytes"
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/releasetest"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/localnet/localnettest"
	"kestrelsound.coop/islandline/order"
)

var (
	firePayments = flag.Int("fire-payments", 1500, "how many payments come before the fire")
	fireRate     = flag.Int("fire-rate", 500, "how many are offered each second")
	fireCopy     = flag.String("fire-copy", "", "an empty `directory` for the follower's copy, so that it need not share the nodes' disk")
	fireUnkept   = flag.Bool("fire-unfollowed", false, "run no follower and light no fire, to compare what the payments cost")
)

func operate(t *testing.T, program string, network *localnet.Network, args ...string) []byte {
	t.Helper()
	said, err := exec.Command(program, append(args, "--dir", network.Dir)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", args, err, said)
	}
	return said
}

func startSmall(ctx context.Context, t *testing.T, program string, plan localnet.Plan) *localnet.Network {
	plan.Dir, plan.Regions = t.TempDir(), localnet.Regions(1)
	if plan.Tune == nil {
		plan.Tune = func(_ string, _ int, config *home.Config) { config.Small = true }
	}
	network := must(localnet.Create(plan))
	localnettest.CloseAtEnd(t, network)
	network.Binary = program
	check(t, network.Start(ctx))
	return network
}

func burn(region *localnet.Region) {
	var fire sync.WaitGroup
	for _, node := range region.Nodes {
		fire.Go(func() { node.Kill() })
	}
	fire.Wait()
}

func restoreFromFollower(ctx context.Context, t *testing.T, network *localnet.Network) {
	region, began := network.Regions[0], time.Now()
	region.KillFollower()
	for _, node := range region.Nodes {
		check(t, os.RemoveAll(node.DataDir()))
		check(t, os.RemoveAll(node.RunDir()))
		operate(t, network.Binary, network, "backup", "restore", "--whole-region", region.FollowerCopy(), "--home", node.Home)
	}
	t.Logf("each node was restored in about %v", time.Since(began)/charter.RegionSize)
	check(t, network.Start(ctx))
}

// A paid is a payment that was acknowledged.
type paid struct {
	payer charter.AccountID
	id    order.ID
	took  time.Duration
}

// A market is payers at a steady rate, and an onlooker who keeps asking whether their payments have been copied.
type market struct {
	mu   sync.Mutex
	paid []paid
	// copied counts the first of those that the region has said are copied, and lags how long it took to say so each time.
	copied int
	lags   []time.Duration
}

// trade returns once it has called atPeak, after so many payments, and that has returned.
func (m *market) trade(ctx context.Context, region *localnet.Region, members []*client.Client, atPeak func()) {
	ctx, cancel := context.WithCancel(ctx)
	var crowd sync.WaitGroup
	peak := make(chan struct{})
	crowd.Go(func() { m.watch(ctx, region.Client()) })
	for i, member := range members {
		crowd.Go(func() {
			payer, payees := charter.AccountID(i+1), rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.2, 1, uint64(len(members)-2))
			mean := float64(time.Second) * float64(len(members)) / float64(*fireRate)
			for due := time.Now(); ctx.Err() == nil; {
				due = due.Add(time.Duration(rand.ExpFloat64() * mean))
				select {
				case <-time.After(time.Until(due)):
				case <-ctx.Done():
				}
				payee := charter.AccountID(payees.Uint64() + 1)
				if payee >= payer {
					payee++
				}
				id, began := order.NewID(), time.Now()
				if _, err := member.Send(ctx, payer, id, order.Pay{To: charter.Address{Region: region.ID, Account: payee}, Amount: 1}); err == nil {
					m.mu.Lock()
					if m.paid = append(m.paid, paid{payer, id, time.Since(began)}); len(m.paid) == *firePayments {
						close(peak)
					}
					m.mu.Unlock()
				}
			}
		})
	}
	select {
	case <-peak:
		atPeak()
	case <-ctx.Done():
	}
	cancel()
	crowd.Wait()
}

func (m *market) watch(ctx context.Context, region *client.Client) {
	for ctx.Err() == nil {
		<-time.After(rand.N(100 * time.Millisecond)) // so that it keeps step with nothing
		m.mu.Lock()
		acknowledged, began := len(m.paid), time.Now()
		m.mu.Unlock()
		if answer, err := region.Copied(ctx); err == nil && answer.Following {
			m.lags = append(m.lags, time.Since(began))
			if answer.Copied {
				m.copied = acknowledged
			}
		}
	}
}

func percentiles(times []time.Duration) []time.Duration {
	if slices.Sort(times); len(times) == 0 {
		return nil
	}
	return []time.Duration{times[len(times)/2], times[len(times)*99/100], times[len(times)-1]}
}

func endedChildrensTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_CHILDREN, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func TestAFireUnderLoadLosesNoPaymentThatWasSaidToBeCopied(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 9*time.Minute)
	defer cancel()
	network := startSmall(ctx, t, must(localnet.Build(ctx, t.TempDir())), localnet.Plan{})
	region := network.Regions[0]
	var keys []charter.Key
	var members []*client.Client
	for range max(*fireRate/2, 10) {
		secret := charter.NewSecret()
		keys, members = append(keys, secret.Key()), append(members, region.Client().As(secret))
	}
	must(region.Populate(ctx, keys, 1_000_000))
	if *fireCopy != "" {
		check(t, os.Mkdir(filepath.Dir(region.FollowerCopy()), 0o700))
		check(t, os.Symlink(*fireCopy, region.FollowerCopy()))
	}
	if !*fireUnkept {
		check(t, region.StartFollower(ctx))
		check(t, region.WaitCopied(ctx))
	}

	var m market
	before := endedChildrensTime()
	m.trade(ctx, region, members, func() { burn(region) })
	var took []time.Duration
	for _, payment := range m.paid {
		took = append(took, payment.took)
	}
	t.Logf("%d payments; median, 99th and worst %v; until said to be copied %v; the nodes' processor time %v",
		len(m.paid), percentiles(took), percentiles(m.lags), endedChildrensTime()-before)
	if *fireUnkept {
		return
	}

	restoreFromFollower(ctx, t, network)
	lost := m.lost(ctx, t, members)
	t.Logf("%d were lost, of the last %d that were not said to be copied", len(lost), len(m.paid)-m.copied)
	if m.copied == 0 || len(lost) > 0 && slices.Min(lost) < m.copied {
		t.Errorf("%d payments were said to be copied, and these were lost: %v", m.copied, lost)
	}
	operate(t, network.Binary, network, "backup", "verify", region.FollowerCopy())
}

// lost returns the positions of the payments for which the region has no receipt.
func (m *market) lost(ctx context.Context, t *testing.T, members []*client.Client) (lost []int) {
	const askers = 32
	var asking sync.WaitGroup
	for first := range askers {
		asking.Go(func() {
			for i := first; i < len(m.paid) && !t.Failed(); i += askers {
				payment := m.paid[i]
				if _, err := members[payment.payer-1].Order(ctx, payment.payer, payment.id); client.Declined(err) {
					m.mu.Lock()
					lost = append(lost, i)
					m.mu.Unlock()
				} else if err != nil {
					t.Error(err)
				}
			}
		})
	}
	asking.Wait()
	return lost
}

func TestTheFirstReleasesBackupsOpenAndGoOnWithoutTheirKey(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	older, newer := releasetest.Program(t), must(localnet.Build(ctx, t.TempDir()))
	network := startSmall(ctx, t, older, localnet.Plan{
		Level: charter.Level1, Tune: func(_ string, _ int, config *home.Config) { config.Small, config.VolumeKiB = true, 1 },
	})
	region, drive := network.Regions[0], t.TempDir()
	nightly, salvaged, key := filepath.Join(drive, "nightly"), filepath.Join(drive, "salvaged"), filepath.Join(drive, "safe.key")
	keys := make([]charter.Key, 200)
	for i := range keys {
		keys[i] = charter.NewSecret().Key()
	}
	must(region.Populate(ctx, keys, 100))
	check(t, os.Remove(filepath.Join(network.Dir, "backup.pub")))
	operate(t, older, network, "backup", "make", nightly)
	check(t, region.Nodes[0].Stop())
	operate(t, older, network, "backup", "salvage", salvaged, "--home", region.Nodes[0].Home)
	operate(t, newer, network, "backup", "verify", salvaged)
	operate(t, newer, network, "backup", "verify", nightly)

	operate(t, newer, network, "backup", "make", nightly, "--allow-own-disk")
	check(t, os.Rename(filepath.Join(network.Dir, "backup.key"), key))
	check(t, region.Issue(ctx, 500))
	if said := operate(t, newer, network, "backup", "make", nightly, "--allow-own-disk"); bytes.Contains(said, []byte("could not be told")) {
		t.Errorf("a backup of the first release's nodes complains: %s", said)
	}
	for _, program := range []string{newer, older} {
		if said := operate(t, program, network, "backup", "verify", nightly, "--backup-key", key); !bytes.Contains(said, []byte("205.00 KSD")) {
			t.Errorf("%s finds: %s", program, said)
		}
	}
}

func TestAFollowersLogIsReplayedAcrossAnActivation(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	network := startSmall(ctx, t, must(localnet.Build(ctx, t.TempDir())), localnet.Plan{Level: charter.Level3})
	region := network.Regions[0]
	check(t, region.StartFollower(ctx))
	check(t, region.WaitCopied(ctx))
	check(t, region.Issue(ctx, 100))
	must(region.Client().As(region.Operator).Activate(ctx))
	check(t, region.Issue(ctx, 23))
	check(t, region.WaitCopied(ctx))
	burn(region)
	if said := operate(t, network.Binary, network, "backup", "verify", region.FollowerCopy()); !bytes.Contains(said, []byte("1.23 KSD")) {
		t.Errorf("the copy holds: %s", said)
	}
	restoreFromFollower(ctx, t, network)
	if _, err := region.Client().Activation(ctx); err != nil {
		t.Errorf("the restored region has not activated: %v", err)
	}
}

func TestANetworkThatWasLaidOutWithNoBackupKeyGetsAFollower(t *testing.T) {
	network := startSmall(t.Context(), t, must(localnet.Build(t.Context(), t.TempDir())), localnet.Plan{Level: charter.Level3})
	for _, name := range []string{"backup.pub", "backup.key"} {
		check(t, os.Remove(filepath.Join(network.Dir, name)))
	}
	check(t, network.Regions[0].StartFollower(t.Context()))
	check(t, network.Regions[0].WaitCopied(t.Context()))
}
