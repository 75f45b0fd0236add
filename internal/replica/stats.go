package replica

import (
	"sync/atomic"

	"kestrelsound.coop/islandline/internal/ledger"
)

// Stats counts what a replica has applied since it was opened.
type Stats struct {
	Orders, Refused                      uint64
	Credited, RefusedImports, Duplicates uint64
	SignaturesChecked                    uint64 // of cargo
	// LargeDeliveries counts the proposals of slices that held largeDelivery records or more.
	LargeDeliveries uint64
	// Meaningless is the last proposal that could not be read, or nil.
	Meaningless *Meaningless
}

// Stats is cheap, and never waits.
func (r *Replica) Stats() Stats {
	c := &r.counts
	return Stats{
		Orders: c.orders.Load(), Refused: c.refused.Load(),
		Credited: c.credited.Load(), RefusedImports: c.refusedImports.Load(), Duplicates: c.duplicates.Load(),
		SignaturesChecked: r.verifier.SignaturesChecked(),
		LargeDeliveries:   c.largeDeliveries.Load(),
		Meaningless:       c.meaningless.Load(),
	}
}

type counters struct {
	orders, refused, credited, refusedImports, duplicates, largeDeliveries atomic.Uint64

	meaningless atomic.Pointer[Meaningless]
}

// note counts the results of an applied run.
func (c *counters) note(results []any) {
	var orders, refused uint64
	for _, result := range results {
		switch result := result.(type) {
		case []Answer:
			for i := range result {
				if answer := &result[i]; answer.Err == nil && !answer.Replayed {
					orders++
					if answer.Receipt.Refusal != ledger.Accepted {
						refused++
					}
				} else if answer.Err == ledger.ErrNoRule {
					c.meaningless.Store(&Meaningless{answer.Err})
				}
			}
		case Meaningless:
			c.meaningless.Store(&result)
		case []Imported:
			c.noteDelivery(result)
		}
	}
	c.orders.Add(orders)
	c.refused.Add(refused)
}

// largeDelivery is half of an entry of cancels, and more than a live link gathers between two rounds.
const largeDelivery = 256

func (c *counters) noteDelivery(slices []Imported) {
	var all ledger.Counts
	for _, imported := range slices {
		all.Add(imported.Counts)
	}
	c.credited.Add(uint64(all.Credited))
	c.refusedImports.Add(uint64(all.Refused))
	c.duplicates.Add(uint64(all.Duplicates))
	if all.Credited+all.Refused+all.Control+all.Duplicates >= largeDelivery {
		c.largeDeliveries.Add(1)
	}
}
