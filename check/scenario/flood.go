package scenario

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
)

const floodSize = 30_000_000

// A backlog is three weeks of a region's exports. It is worked out from the indexes, and not kept.
type backlog struct {
	payees []crowd.Member
	made   charter.Time
	kept   map[certificate.Subtree]certificate.Hash
}

func (b *backlog) export(index uint64) (e certificate.Export, payee int) {
	mixed := (index + 1) * 0x9e3779b97f4a7c15
	payee = int(mixed>>40) % len(b.payees)
	return certificate.Export{
		Payer: charter.AccountID(1 + mixed>>20%45_000), Payee: b.payees[payee].Address.Account,
		Amount: charter.Amount(1 + mixed>>8%5000), Made: b.made + charter.Time(index/17*1000),
		IDHash: max(uint32(mixed>>32), 1),
	}, payee
}

func (b *backlog) Leaves(first, end uint64, visit func([]byte) bool) error {
	var leaf []byte
	for index := first; index < end; index++ {
		export, _ := b.export(index)
		if leaf = export.AppendLeaf(leaf[:0]); !visit(leaf) {
			break
		}
	}
	return nil
}

func (b *backlog) Kept(subtree certificate.Subtree) (certificate.Hash, error) {
	return b.kept[subtree], nil
}

func (b *backlog) Secret(uint32) (certificate.Secret, error) { return certificate.Secret{7}, nil }

// flood has two couriers bring a region 30 million certificates, half of them twice, while its members pay.
// No machine can make that many true exports in a few minutes. So the source is switched off, and the check signs with its keys.
func flood(t *trial) {
	regions := t.Regions()
	r, source := regions[0], regions[1]
	keys := t.steal(source)
	each(source.Machines(), kill)
	v := t.crowd.Visit(r)
	b := &backlog{payees: v.Open(45_000, 0), made: charter.TimeOf(time.Now().Add(-21 * 24 * time.Hour).Truncate(time.Second)), kept: map[certificate.Subtree]certificate.Hash{}}

	t.say("%d certificates are made", floodSize)
	owed := make([]charter.Amount, len(b.payees))
	var frontier certificate.Frontier
	secret, _ := b.Secret(0)
	salter := certificate.NewSalter(secret)
	var leaf []byte
	for index := range uint64(floodSize) {
		export, payee := b.export(index)
		owed[payee] += export.Amount
		leaf = export.AppendLeaf(leaf[:0])
		frontier.Append(salter, leaf, func(subtree certificate.Subtree, hash certificate.Hash) { b.kept[subtree] = hash })
	}
	checkpoint := keys.certify(source.ID, r.ID, frontier.Head())
	// The second courier has the middle half, cut at other places.
	couriers := [][][]byte{
		pack(b, keys, checkpoint, certificate.Interval{End: floodSize}),
		pack(b, keys, checkpoint, certificate.Interval{First: floodSize / 4, End: floodSize * 3 / 4}),
	}

	// The brief's rate is for five machines. With fewer than 16 cores for all five and the check, it is scaled down.
	rate := min(4000, 250*runtime.NumCPU())
	t.say("they arrive, while members make %d payments a second", rate)
	stop := t.payEvenly(r, rate)
	t.stops = append(t.stops, stop)
	t.wait(3, 3)
	t.Record.Flood.Start = t.Record.Now()
	rig.Each(couriers, func(loads [][]byte) {
		v := t.crowd.Visit(r)
		for _, load := range loads {
			var reply rig.Reply
			if !rig.Within(3*time.Minute, func() bool {
				var delivery cargo.Delivery
				reply = v.AnyMachine().Ask(time.Minute, rig.Request{Path: "/v1/cargo", Body: load, As: r.Operator})
				return reply.Into(&delivery) && delivery.Skipped() == 0
			}) {
				t.Record.Expect(promise.Flood, false, "a load was not taken in three minutes: %v %.300s", reply.Problem, reply.Body)
				rig.Fail("the flood is stuck")
			}
		}
	})
	t.Record.Flood.End = t.Record.Now()
	stop()
	t.say("all are in")

	t.heals(r, "the flood")
	status, _ := r.Leader().Status()
	t.Record.Expect(promise.Flood, status.Imported == floodSize, "%d exports were credited", status.Imported)
	for _, i := range t.Perm(len(owed))[:2000] {
		if summary := v.ReadSummary(b.payees[i], v.AnyMachine()); summary != nil {
			t.Record.Expect(promise.Flood, summary.Balance == owed[i], "%s was sent %d, and holds %d", summary.Address, owed[i], summary.Balance)
		}
	}
}

// pack seals some of a backlog into loads of about a quarter of a million certificates.
func pack(b *backlog, keys loot, checkpoint certificate.SignedCheckpoint, part certificate.Interval) [][]byte {
	const perLoad = 64 * certificate.MaxRecords
	loads := make([][]byte, (part.Len()+perLoad-1)/perLoad)
	var numbers []int
	for i := range loads {
		numbers = append(numbers, i)
	}
	rig.Each(slices.Collect(slices.Chunk(numbers, len(numbers)/runtime.NumCPU()+1)), func(some []int) {
		for _, i := range some {
			want := certificate.Interval{First: part.First + uint64(i)*perLoad}
			for want.End = min(want.First+perLoad, part.End); !want.Empty(); {
				slice, end, err := certificate.CutSlice(b, checkpoint, want)
				rig.Must(err)
				frame, err := cargo.Seal(keys.charter, 1, keys.keys[1], slice)
				rig.Must(err)
				loads[i], want.First = append(loads[i], frame...), end
			}
		}
	})
	return loads
}

// payEvenly makes so many local payments a second, however slowly they are answered.
func (t *trial) payEvenly(r *rig.Region, perSecond int) (stop func()) {
	stopped := make(chan struct{})
	var paying sync.WaitGroup
	paying.Go(func() {
		ticks := time.NewTicker(2 * time.Millisecond)
		defer ticks.Stop()
		for began, sent := time.Now(), 0; ; {
			select {
			case <-stopped:
				return
			case <-ticks.C:
			}
			for ; float64(sent) < time.Since(began).Seconds()*float64(perSecond); sent++ {
				paying.Go(func() {
					v := t.crowd.Visit(r)
					payer := crowd.Pick(v.Rand, v.Town.Rich)
					v.Insist(v.Sign(payer, v.Payment(payer, v.Town)))
				})
			}
		}
	})
	return sync.OnceFunc(func() {
		close(stopped)
		paying.Wait()
	})
}
