package adversary

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

var (
	soakFor = flag.Duration("for", 0, "how long TestSoak tries fresh seeds")
	replay  = flag.String("replay", "", "the story for TestReplay to tell, as ROLE/SEED")
)

func quiet(string, ...any) {}

func mustHold(t *testing.T, role Role, seed uint64, coverage *Coverage) {
	if err := Run(role, seed, coverage, quiet); err != nil {
		t.Errorf("%v\nreplay it: go test ./internal/lab/adversary -v -run Replay -replay %s/%d", err, role, seed)
	}
}

// A thief of checkpoint keys has far more to say than anyone else, so he has most of the stories.
func storiesFor(role Role) uint64 {
	switch role {
	case Nodes:
		return 48
	case Trustees:
		return 16 // These are short.
	}
	return 10
}

func TestEveryPromiseHoldsAgainstValidKeys(t *testing.T) {
	var mu sync.Mutex
	var all []*Coverage
	t.Run("stories", func(t *testing.T) {
		for _, role := range Roles {
			var stories []uint64
			for seed := range storiesFor(role) {
				stories = append(stories, seed+1)
			}
			if role == Registrar || role == Registrars {
				stories = append(stories, firstWithClaims, firstWithClaims+7)
			}
			if role == Member || role == Treasurer { // These have payrolls.
				stories = append(stories, firstWithTills+1, firstWithTills+3)
			}
			if role == Registrars {
				stories = append(stories, firstWithMandates, firstWithMandates+7, firstWithMandates+21)
			}
			if role == Registrar || role == Registrars || role == Trustees {
				stories = append(stories, firstWithSuspensions, firstWithSuspensions+7)
			}
			if role == Member { // This has confined keys.
				stories = append(stories, firstWithTills+5)
			}
			for _, seed := range stories {
				t.Run(fmt.Sprint(role, "/", seed), func(t *testing.T) {
					t.Parallel()
					coverage := new(Coverage)
					mustHold(t, role, seed, coverage)
					mu.Lock()
					defer mu.Unlock()
					all = append(all, coverage)
				})
			}
		}
	})
	if !t.Failed() {
		t.Run("coverage", func(t *testing.T) { checkCoverage(t, all) })
	}
}

func TestEveryPromiseHoldsThoughAVictimIsRestoredInMidAttack(t *testing.T) {
	const onceLeftAPurseInDebt, onceLeftAMemberInDebt = 15698065920747825074, 8704219050478422099
	for _, seed := range []uint64{1, 2, 3, 4, onceLeftAPurseInDebt, onceLeftAMemberInDebt} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			mustHold(t, NodesAndFire, seed, new(Coverage))
		})
	}
}

// Few seeds leave such a debt, and any change to the story moves them.
func TestEveryFeatureWorksForAPurseThatARestoreLeftInDebt(t *testing.T) {
	w := newWorld(1, new(Coverage), quiet)
	w.useEveryFeature() // Now there are purses.
	victim := w.region(1)
	w.restore(victim, victim.Books.Clone())
	w.burnt = victim.ID
	w.announce(w.NewGeneration(victim.ID))
	w.tellAllAmendments()

	visitor := w.members[slices.IndexFunc(w.members, func(member charter.Address) bool { return member.Region == 2 })]
	purse, _ := victim.View.Visitor(visitor)
	w.asTrustees(victim, order.Reconcile{Reason: "fire", Exports: []order.ExportCorrection{{
		Remedy: order.ChargePayer, Peer: visitor.Region, Generation: 1, Index: 1000,
		Anchor: w.region(visitor.Region).View.Deed(visitor.Account, victim.ID).Anchor(visitor),
		Payer:  purse, PayerHome: visitor, Payee: visitor.Account, Amount: victim.Balance(purse) + 500, Purpose: uint8(certificate.Homecoming),
	}}})
	w.reopen(victim)
	if victim.View.Indexes().Debts[purse] == 0 {
		t.Fatal("the purse owes nothing")
	}
	w.useEveryFeature()
}

func TestEveryPromiseHoldsThoughSalesArePaidTwice(t *testing.T) {
	for _, role := range []Role{Nodes, Member} {
		for seed := uint64(firstWithTills); seed < firstWithTills+4; seed += 2 {
			t.Run(fmt.Sprint(role, "/", seed), func(t *testing.T) {
				t.Parallel()
				mustHold(t, role, seed, new(Coverage))
			})
		}
	}
}

func TestASeedAlwaysTellsTheSameStory(t *testing.T) {
	tell := func(role Role) string {
		var story strings.Builder
		err := Run(role, 1, new(Coverage), func(format string, args ...any) { fmt.Fprintf(&story, format+"\n", args...) })
		return fmt.Sprint(story.String(), err == nil)
	}
	for _, role := range []Role{Nodes, Registrars} {
		first := tell(role)
		if tell(role) != first {
			t.Errorf("two stories of the %s differ", role)
		}
	}
}

func TestSoak(t *testing.T) {
	if *soakFor == 0 {
		t.Skip("make soak runs it")
	}
	end := time.Now().Add(*soakFor)
	var stories atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for time.Now().Before(end) {
				role := []Role{Nodes, Nodes, NodesAndFire}[rand.IntN(3)]
				if rand.IntN(3) == 0 {
					role = Roles[rand.IntN(len(Roles))]
				}
				mustHold(t, role, rand.Uint64(), new(Coverage))
				stories.Add(1)
			}
		})
	}
	workers.Wait()
	t.Logf("%d stories", stories.Load())
}

func TestReplay(t *testing.T) {
	if *replay == "" {
		t.Skip("it needs -replay")
	}
	var role Role
	var seed uint64
	if _, err := fmt.Sscan(strings.Replace(*replay, "/", " ", 1), &role, &seed); err != nil {
		t.Fatalf("-replay takes ROLE/SEED: %v", err)
	}
	if err := Run(role, seed, new(Coverage), t.Logf); err != nil {
		t.Error(err)
	}
}
