package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func TestALineOfAFalseFutureCountsFromWhenTimeCameBack(t *testing.T) {
	t.Parallel()
	for _, level := range []charter.Level{charter.Level1, charter.Level2} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			t.Parallel()
			network := nodetest.Network(t, 1)
			if level == charter.Level1 {
				network.AtLevel1()
			}
			region := nodetest.Found(t, network, 1)
			region.Populate(3, 100)
			pay := func(to charter.AccountID) charter.Time {
				return region.Do(1, order.Pay{To: charter.Address{Region: 1, Account: to}, Amount: 1}, region.Member(1)).Receipt.Time
			}
			setClocks(t, region, time.Hour)
			falsely := pay(2)
			setClocks(t, region, 0)

			until := falsely - 1 // Nobody pays again.
			if level == charter.Level1 {
				until = pay(3) + 1
				nodetest.Eventually(t, "a later activation", func(ctx context.Context) bool {
					return pay(3) > until && region.Any().Activate(ctx) == nil
				})
			}
			for _, n := range region.Nodes {
				nodetest.Eventually(t, "the line to be in the period", func(context.Context) (within bool) {
					err := n.Store.View(func(view *store.View) error {
						_, last := view.Between(2, 0, until)
						within = last > 0 && view.Before(2, last+1, 1)[0].Time == falsely
						return nil
					})
					return err == nil && within
				})
			}
		})
	}
}

// setClocks returns once the region's time has followed them.
func setClocks(t *testing.T, region *nodetest.Region, ahead time.Duration) {
	for _, n := range region.Nodes {
		n.SkewClock(ahead)
	}
	for _, n := range region.Nodes {
		nodetest.Eventually(t, "the region's time to follow", func(context.Context) bool {
			return n.Now().UTC().Sub(n.Clock().UTC()).Abs() < time.Minute
		})
	}
}
