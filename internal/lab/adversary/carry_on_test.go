package adversary

import (
	"flag"
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/internal/audit/audittest"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

var followed = flag.Uint64("followed", 1, "how many stories of each role a deep audit follows from checkpoint to checkpoint")

func TestADeepAuditThatCarriesOnThroughAnyAttackReportsTheSame(t *testing.T) {
	for _, role := range Roles {
		for seed := range *followed {
			t.Run(fmt.Sprint(role, "/", seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(seed, new(Coverage), quiet)
				auditors, seen := map[*region]*audittest.Auditor{}, map[*region]*ledgertest.Books{}
				follow := func(times int, step func()) {
					for range times {
						step()
						for _, r := range w.regions {
							if auditors[r] == nil {
								auditors[r] = new(audittest.Auditor)
							}
							if err := auditors[r].Follow(w.Founding, r.Books, r.Books != seen[r]); err != nil {
								t.Fatal(err)
							}
							seen[r] = r.Books
						}
					}
				}
				follow(calmSteps/4, func() {
					for range 4 {
						w.live()
					}
				})
				adversary := w.rob(role)
				follow(attackSteps/10, func() { w.besiege(adversary, 10) })
				if role == Trustees {
					return
				}
				follow(1, adversary.cure)
				follow(curedSteps/10, func() { w.besiege(adversary, 10) })
				for _, step := range []func(){w.settle, adversary.clearUp, w.judgeSettlement, w.useEveryFeature} {
					follow(1, step)
				}
			})
		}
	}
}
