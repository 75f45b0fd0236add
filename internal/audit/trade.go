package audit

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// trade is what a region's history shows of one other region.
type trade struct {
	tallies    map[uint32]*tallies // by generation
	nextExport uint64
	cap        inflowCap
	capHistory *capHistory

	credited, returned certificate.Intervals // of their exports, and of ours
	cancelled          certificate.Intervals // our exports that their payers asked to have back
	granted            certificate.Intervals // their top-up requests
	controlsMade       map[uint32]uint64     // the size of our control stream, by generation

	arrivals    [2]arrival            // the last looked up, by kind
	controls    certificate.Intervals // those met so far in the archive
	lastControl map[uint32]uint64     // the last control slice of each generation, by its number in the archive
	restated    map[uint32]uint64     // where each generation first says that all its purses have been restated
	// level1End is where the peer first said that its records of level 1 end.
	level1End map[certificate.Kind]uint64
}

// tallies are those that a statement gives.
type tallies struct{ imported, exported, refunded certificate.Tally }

func newTrade() *trade {
	return &trade{
		tallies: map[uint32]*tallies{}, controlsMade: map[uint32]uint64{},
		lastControl: map[uint32]uint64{}, restated: map[uint32]uint64{},
	}
}

func (d *deep) tradeWith(region charter.RegionID) *trade {
	if d.trade[region] == nil {
		d.trade[region] = newTrade()
	}
	return d.trade[region]
}

func (t *trade) in(generation uint32) *tallies {
	if t.tallies[generation] == nil {
		t.tallies[generation] = new(tallies)
	}
	return t.tallies[generation]
}

// once adds an index to a set, and reports whether it was new.
func once(set *certificate.Intervals, index uint64) bool {
	defer set.Add(certificate.Interval{First: index, End: index + 1})
	return !set.Contains(index)
}

// checkTrade holds what the region has told its peers to the whole history.
func (d *deep) checkTrade() {
	for _, peer := range d.view.Peers() {
		t := d.tradeWith(peer.Region)
		size := d.view.Size(certificate.Stream{Destination: peer.Region, Kind: certificate.Exports})
		stated := tallies{peer.Imported, peer.Exported, peer.Refunded}
		if *t.in(peer.Generation) != stated || size != max(t.nextExport, certificate.Floor(peer.Generation)) {
			d.find(Unbalanced, "the region's history does not bear out what it states of its trade with region %d", peer.Region)
		}
		for generation := range peer.Generation + 1 {
			for record := range d.view.Told(peer.Region, generation) {
				d.checkTold(peer.Region, generation, record)
			}
		}
	}
}

func (d *deep) checkTold(peer charter.RegionID, generation uint32, record certificate.Control) {
	switch record := record.(type) {
	case certificate.Outcome:
		for _, run := range record.Runs {
			if generationOf(run.First) == generation || d.answersFromArchive(peer, record.Judged) {
				d.checkVerdict(peer, run)
			}
		}
	case certificate.CancelRequest:
		// The region itself asks about the exports that a closed generation left stranded.
		if generationOf(record.Index) == generation && !d.tradeWith(peer).cancelled.Contains(record.Index) {
			d.find(UnorderedEntry, "region %d was asked to refuse export %d, which its payer never cancelled", peer, record.Index)
		}
	}
}

// answersFromArchive reports whether an answer about a stranded export must agree with the
// credits. It need not if it is about another history's export, or the trustees have corrected that.
func (d *deep) answersFromArchive(peer charter.RegionID, judged certificate.Head) bool {
	index := judged.Size - 1
	if d.corrected[ledger.CorrectedExport{Peer: peer, Index: index, Mark: certificate.Mark(judged.Root)}].Remedy != 0 {
		return false
	}
	s := d.sliceWith(peer, certificate.Exports, index)
	return s != nil && !s.Contradicts(judged)
}

func (d *deep) checkVerdict(peer charter.RegionID, run certificate.Run) {
	exports := certificate.Interval{First: run.First, End: run.First + run.Count}
	var uncredited uint64
	for gap := range d.tradeWith(peer).credited.Missing(exports) {
		uncredited += gap.Len()
	}
	switch {
	case run.Verdict.Refused() && uncredited < run.Count:
		d.find(DecidedTwice, "region %d was told that its exports %v were refused, and some were credited", peer, exports)
	case !run.Verdict.Refused() && uncredited > 0:
		d.find(NeverImported, "region %d was told that its exports %v were credited, and some were not", peer, exports)
	}
}
