package drill

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// A burning is one run of fire.
type burning struct {
	*Drill
	region, neighbour *localnet.Region
	traders           *traders
	// copied is a record.Time. The region has said that all which it had acknowledged by then is in the follower's copy.
	copied    atomic.Int64
	lit       record.Time
	survivors []*localnet.Node
}

func checkFire(scenario string, o Options) error {
	switch {
	case scenario == "fire" && (o.Network != "" || o.Level1):
		return errors.New("fire needs nodes that the drill starts, at the newest level")
	case o.Survivors && (scenario != "fire" || !o.Marks || o.MarkDir != ""):
		return errors.New("--survivors is for fire, with the marks in the nodes' homes")
	}
	return nil
}

// fire destroys all five nodes of a busy region, and has "islandline recover" bring it back from its follower.
func fire(ctx context.Context, d *Drill) (err error) {
	d.ageFirst(d.Payments)
	if err := d.Start(ctx, localnet.Plan{Regions: localnet.Regions(2)}); err != nil {
		return err
	}
	b := &burning{Drill: d, region: d.Net.Regions[0], neighbour: d.Net.Regions[1]}
	if err := d.Populate(ctx, b.region, d.usualMembers(), usualBalance); err != nil {
		return err
	}
	if b.traders, err = newTraders(ctx, b.region, b.neighbour); err != nil {
		return err
	}
	if err := d.followBackup(ctx, b.region); err != nil {
		return err
	}
	if err := b.tradeUntilTheFire(ctx); err != nil {
		return err
	}
	if err := b.reopen(ctx); err != nil {
		return err
	}
	if err := b.countTheLost(ctx); err != nil {
		return err
	}
	if d.Survivors {
		if err := b.meetTheSurvivors(ctx); err != nil {
			return err
		}
	}
	if err := b.correct(ctx); err != nil {
		return err
	}
	b.takeStock(ctx)
	return nil
}

func (b *burning) tradeUntilTheFire(ctx context.Context) (err error) {
	trading, stop := context.WithCancel(ctx)
	defer stop()
	var others sync.WaitGroup
	lasting := b.Lasting(30 * time.Second)
	load := b.Offer(trading, b.chosen(b.region))
	others.Go(func() { b.traders.trade(trading, b.Rand("traders"), max(20, usualRate*b.Scale/20)) })
	others.Go(func() {
		for Sleep(trading, 20*time.Millisecond) {
			asked := record.Now()
			if answer, _ := b.region.Client().Copied(trading); answer.Copied {
				b.copied.Store(int64(asked))
			}
		}
	})
	// The fire keeps step with nothing.
	Sleep(ctx, lasting+time.Duration(b.Rand("fire").Int64N(int64(time.Second))))
	b.lit = record.Now()
	err = b.region.KillAll()
	b.Sayf("all five nodes of %s are destroyed", b.region.Name)
	stop()
	load.Stop()
	others.Wait()
	b.backup.end()
	b.region.KillFollower()
	b.Measure(0, b.lit.Add(-time.Second))
	if b.Survivors && err == nil {
		b.survivors, err = b.region.Spare(shuffled(b.Rand("survivors"), b.region.Nodes)[:3]...)
	}
	for _, node := range b.region.Nodes {
		err = errors.Join(err, node.Burn())
	}
	return err
}

// expect holds the run to one thing that it has seen.
func (b *burning) expect(topic record.Topic, what string, saw, want any) {
	b.Record.AddErrand(record.Errand{Topic: topic, At: record.Now(), Account: record.Account{Region: b.region.ID}, What: what, Saw: fmt.Sprint(saw), Want: fmt.Sprint(want)})
}

func (b *burning) takeStock(ctx context.Context) {
	b.expect(record.Backups, "a payment abroad after the corrections", b.traders.pay(ctx, b.traders.clients[0], 0, 0, 1), nil)
	_, err := b.islandline(ctx, "audit", "--settled", "--wait", "--timeout", patience.String())
	b.Figure("audit_exact", err == nil)
	b.expect(record.Audits, "the audit after the corrections", err, nil)
	b.expect(record.Supply, "the traders whose two accounts do not add up", b.traders.check(ctx), nil)
}
