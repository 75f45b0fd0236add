package replica

import (
	"cmp"
	"slices"
	"sync/atomic"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

const (
	// Of every sampleBytes of orders, the one that holds the last byte is counted
	// for them all, so that a payment seldom costs more than an addition.
	sampleBytes = 4099
	// tallyLife is how long a tally runs before it begins afresh.
	tallyLife = 24 * 60 * 60 * 1000
	// MostWriters is how many accounts a ranking names.
	MostWriters = 5
)

// Writers says roughly whose orders the region has been keeping. No rule can tell
// two accounts that pass a coin back and forth from a market, so a person must.
type Writers struct {
	Since    charter.Time
	Bytes    uint64   // of all orders since then
	Heaviest []Writer // most first
}

// A Writer is an account, and the bytes of its orders.
type Writer struct {
	Account charter.AccountID
	Bytes   uint64
}

// Writers returns the accounts that have written most lately.
func (r *Replica) Writers() Writers { return r.writers.read() }

// A writerTally is changed by Apply alone, and publishes its ranking.
type writerTally struct {
	unsampled int
	bytes     map[charter.AccountID]uint64
	ranking   atomic.Pointer[Writers]
}

func (t *writerTally) note(now charter.Time, orders []*order.Signed, answers []Answer) {
	for i, signed := range orders {
		if answers[i].Err != nil || answers[i].Replayed {
			continue
		}
		if t.unsampled += signed.Size(); t.unsampled >= sampleBytes {
			t.add(now, signed.Account, uint64(t.unsampled/sampleBytes*sampleBytes))
			t.unsampled %= sampleBytes
		}
	}
}

func (t *writerTally) add(now charter.Time, account charter.AccountID, bytes uint64) {
	next := t.read()
	if t.bytes == nil || now-next.Since > tallyLife || now < next.Since {
		t.bytes, next = map[charter.AccountID]uint64{}, Writers{Since: now}
	}
	t.bytes[account] += bytes
	ranked := append(make([]Writer, 0, MostWriters+1), Writer{account, t.bytes[account]})
	for _, writer := range next.Heaviest {
		if writer.Account != account {
			ranked = append(ranked, writer)
		}
	}
	slices.SortFunc(ranked, func(a, b Writer) int { return cmp.Compare(b.Bytes, a.Bytes) })
	next.Bytes, next.Heaviest = next.Bytes+bytes, ranked[:min(len(ranked), MostWriters)]
	t.ranking.Store(&next)
}

func (t *writerTally) read() Writers {
	if ranking := t.ranking.Load(); ranking != nil {
		return *ranking
	}
	return Writers{}
}
