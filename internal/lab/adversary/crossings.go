package adversary

import (
	"cmp"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// crossings is the story's own record of what has passed between regions.
type crossings struct {
	// An export is known by its stream's root just after it, since a forgery may have its index.
	made, arrived map[exportName]certificate.Hash
	noted         map[certificate.Stream]uint64 // the size up to which made is filled in
	// excused are true exports that a forged outcome closed, or that a restore may have
	// forgotten. The trustees book what became of them.
	excused map[exportName]bool
	// What was ordered at a purse stands through the cure, even if the thief ordered it.
	revokedAt, emptiedAt map[purseName]bool
	// restored is set once the robbed region has lost some of its past.
	restored bool
}

type exportName struct {
	source, destination charter.RegionID
	index               uint64
}

type purseName struct {
	home charter.Address
	in   charter.RegionID
}

func newCrossings() crossings {
	return crossings{
		made: map[exportName]certificate.Hash{}, arrived: map[exportName]certificate.Hash{},
		noted: map[certificate.Stream]uint64{}, excused: map[exportName]bool{},
		revokedAt: map[purseName]bool{}, emptiedAt: map[purseName]bool{},
	}
}

func (c *crossings) noteExports(source *region) {
	for to := charter.RegionID(1); to <= regionCount; to++ {
		stream := source.Stream(to, certificate.Exports)
		size := source.Size(stream)
		for index := max(c.noted[stream], floorOf(size)); index < size; index++ {
			c.made[exportName{source.ID, to, index}], _ = source.View.Root(stream, index+1)
		}
		c.noted[stream] = size
	}
}

// noteArrivals notes the exports of a slice that had not been received before.
func (c *crossings) noteArrivals(slice *certificate.Slice, before *certificate.Intervals) {
	stream := slice.Stream()
	for run := range before.Missing(slice.Records()) {
		for index := run.First; index < run.End; index++ {
			c.arrived[exportName{stream.Source, stream.Destination, index}], _ = slice.RootAt(index + 1)
		}
	}
}

func (c *crossings) noteOrderAtPurse(in *region, signed *order.Signed) {
	purse := purseName{in.ownerOf(signed.Account), in.ID}
	switch signed.Body.(type) {
	case order.RevokeKey:
		c.revokedAt[purse] = true
	case order.SendHome:
		c.emptiedAt[purse] = true
	}
}

// pendingToRobbed returns the exports that a region has open towards the robbed one.
func pendingToRobbed(source *region) (open []exportName) {
	for export := range source.View.PendingTo(robbed) {
		open = append(open, exportName{source.ID, robbed, export.Index})
	}
	return open
}

func (c *crossings) excuseIfClosed(source *region, names []exportName) {
	for _, name := range names {
		if export, _ := source.View.Export(name.destination, name.index); !export.State.Open() {
			c.excused[name] = true
		}
	}
}

func (c *crossings) forgetCrossings(restored charter.RegionID) {
	c.restored = true
	for name := range c.made {
		if name.source == restored || name.destination == restored {
			c.excused[name] = true
		}
	}
}

// judgeCrossings reads the histories. No index may be credited twice or refunded twice,
// and each true export must have been one or the other.
func (w *world) judgeCrossings() {
	credits := map[exportName]int{}
	refunds := map[exportName]int{}
	for _, r := range w.regions {
		for event := range r.Books.History() {
			line := event.Posting
			switch other := line.Counterparty.Region; {
			case line.Kind == ledger.Returned:
				refunds[exportName{r.ID, other, line.Index}]++
			case line.Amount > 0 && other != 0 && other != r.ID:
				credits[exportName{other, r.ID, line.Index}]++
			}
		}
	}
	for _, name := range sorted(w.arrived) {
		if credits[name] > 1 {
			fail("export %+v was credited %d times", name, credits[name])
		}
	}
	for _, name := range sorted(w.made) {
		credited := 0
		if w.arrived[name] == w.made[name] {
			credited = credits[name]
		}
		if refunds[name] > 1 || credited+refunds[name] != 1 && !w.excused[name] {
			fail("the true export %+v was credited %d times and refunded %d", name, credited, refunds[name])
		}
	}
}

func sorted(exports map[exportName]certificate.Hash) []exportName {
	return slices.SortedFunc(maps.Keys(exports), func(a, b exportName) int {
		return cmp.Or(cmp.Compare(a.source, b.source), cmp.Compare(a.destination, b.destination), cmp.Compare(a.index, b.index))
	})
}
