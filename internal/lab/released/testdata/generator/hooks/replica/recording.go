package replica

import (
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
)

// record follows a replica from its founding until it stops.
func (r *Replica) record(run consensus.Run) {
	if r.Store.Applied().Index == 0 && r.Charter().Number == 0 {
		r.recording.Begin(r.Charter(), r.region)
	}
	for _, e := range run.Entries {
		entry := ledger.Recorded{Time: e.Time, Elapsed: e.Elapsed, Outage: e.Outage, TakenBack: e.TakenBack, SetBacks: e.SetBacks, Restarts: e.Restarts}
		if e.Outage > 0 {
			r.recording.Add(entry)
		}
		for _, proposal := range e.Proposals {
			entry.Outage, entry.Proposal = 0, proposal
			r.recording.Add(entry)
		}
	}
}
