package sim

import (
	"flag"
	"fmt"
	"runtime/debug"
	"sync"
	"testing"

	"kestrelsound.coop/islandline/internal/lab/seeds"
)

// Each of these once broke a promise. A change to the code changes their
// stories, so the bugs have tests of their own too.
var sore = []uint64{7051475253011404247, 2, 37, 253, 299, 322, 348, 436, 2054, 2413, 3535, 3572949164000366, 2694631246001167, 2694631246001609, 1275367007000402, 1319568013000026, 4230067213133205303, 3981485690000068, 570030437001608, 9290172155032029479, 4433791831240378298, 8318550870891814913, 1514229171002738, 6628783876893827393, 8902544211310719923, 16291025739601566168, 6597002811553983910, 17616850843160077206, 86500546208161, 971626067000131, 3370946468000206}

var freshSeeds = flag.Int("fresh", 48, "how many fresh seeds to simulate; make test asks for more")

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // As in cmd/sim: a story makes much garbage, and keeps little.
	m.Run()
}

func TestEveryPromiseHoldsOnFixedAndFreshSeeds(t *testing.T) {
	all := append([]uint64{}, sore...)
	for seed := range uint64(150) {
		all = append(all, 1000+seed)
	}
	for seed := range uint64(8) {
		all = append(all, firstWithTills+8*seed, firstUpgraded+4*seed, firstWithLimits+4*seed, firstWithMandates+4*seed)
	}
	for seed := range uint64(6) {
		all = append(all, firstWithClaims+3*seed, firstWithSuspensions+5*seed)
	}
	fresh := seeds.Fresh(t.Name())
	for range *freshSeeds {
		all = append(all, fresh.Uint64())
	}
	var mu sync.Mutex
	seen := map[string]int{}
	t.Run("seed", func(t *testing.T) {
		for _, seed := range all {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				outcome := Run(seed, nil)
				if outcome.Failure != nil {
					t.Errorf("%v\nreplay it: go run ./cmd/sim --replay %d", outcome.Failure, seed)
				}
				mu.Lock()
				defer mu.Unlock()
				for event, count := range outcome.Seen {
					seen[event] += count
				}
			})
		}
	})
	// A simulation in which nothing happens passes too.
	for _, event := range []string{
		"order pay", "order cancel", "order load_purse", "order standing", "order refund", "order recover", "order refused",
		"retry answered", "id reused", "read", "export imported", "export returned", "parcel relayed", "boat sunk",
		"snapshot", "repair interrupted", "crash in a repair", "volume rotted", "id file rotted", "all disks replaced",
		"voted without a volume", "fetched a volume before voting", "restored without a volume", "crash in a write", "caught up after losing data", "node replaced", "notice signed", "forgery skipped",
		"order enrol", "order withdraw", "read-only key turned away", "region added", "audited", "region restored",
		"order decided once the fence was down", "order void once the fence was down",
		"stream halted", "fork proved by two slices", "fork reconciled", "loss booked",
		"corrupt store set aside", "log damaged", "no three replicas agree", "stray replica waited for an operator", "stray replica found and healed", "node restored",
		"rolling restart", "old disk during a replacement", "former trustees turned away", "order pay_many", "order freeze",
		"order set_limit", "order grant_limit", "purse limited", "order close", "order revoke_key", "order send_home", "order end_standing", "allowance topped up", "import held by a cap",
		"slice of an earlier epoch taken in", "forgery with retired keys skipped", "wreck unloaded", "node died for good",
		"replacements overlap", "node restarted while being replaced", "keyless leader handed over", "amendment learnt from a stranger",
		"departed node shut out of an old disk", "shifts changed", "dead leaver's successor came first", "living leaver's successor came first",
		"spare swapped in", "amendment crossed a swap", "swapped node shut out while it had a vote", "restore forgot a swap",
		"keys rotated with cargo at a relay", "every node replaced with cargo at a relay",
		"lone order refused", "lone order not_now", "rejection withheld, since a copy may follow", "refused order sent again",
		"foreign disk refused", "foreign disk set aside", "stray spare shut out", "stale mark", "old disk back with its mark",
		"lost log's mark kept", "haunted with sound marks", "running node told its lineage",
		"old disk beside a second device", "mark proved its disk", "dead node excused", "two old disks at once", "three old disks at once", "four old disks at once", "disk vouched for",
		"recovered by hand", "disks salvaged", "unconfirmed entries salvaged", "confirmation missing", "payer charged", "payee credited",
		"corrected a purse", "corrected a grant", "treasury stood in", "correction left unpaid", "held twice no longer",
		"volume closed", "volume sealed", "old receipt recalled", "stray replica exposed by a seal",
		"exhibits brought for an order", "exhibits brought for a slice", "exhibits brought for a release",
		"follower took a base", "follower crashed in a write", "follower crashed at every step", "follower outrun by the log",
		"follower's log replayed", "follower contradicted",
		"order give_mandate", "order end_mandate", "order collect", "order suspend", "order reinstate",
		"level activated", "level switched in the storm",
		"order letters", "order claim",
		"sale sent back", "stranger shed", "turn given in a crowd",
		"slow leader handed over", "sync failed", "entries declined for want of room",
		"dead leaver and two disks lost", "pin damaged during a founding", "old disk vouched for",
		"two clocks wrong with a node down", "clocks wiped by a blackout", "time jumped", "paid in 1970", "paid 400 days ahead", "dates came back", "era needed",
	} {
		if seen[event] == 0 {
			t.Errorf("no run saw %q", event)
		}
	}
}

func TestASeedAlwaysTellsTheSameStory(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if first, again := Run(seed, nil), Run(seed, nil); first.Fingerprint != again.Fingerprint {
				t.Errorf("first %v\nagain %v", first.Seen, again.Seen)
			}
		})
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		Run(seed, nil)
	}
}
