package losses

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

// A parcel is cargo for one region.
type parcel struct {
	to    charter.RegionID
	cargo [][]byte
}

// mostSailings is far more than any chain of records and answers needs.
const mostSailings = 40

func (w *world) revision() (sum uint64) {
	for _, r := range w.Ledgers {
		sum += r.Books.Revision()
	}
	return sum
}

func (w *world) peersOf(r *ledgertest.Region) (peers []*ledgertest.Region) {
	for _, peer := range w.Ledgers {
		if peer != r {
			peers = append(peers, peer)
		}
	}
	return peers
}

// carry delivers one kind of a region's records, and no notice.
func (w *world) carry(from *ledgertest.Region, kind certificate.Kind) bool {
	before := w.revision()
	for _, to := range w.peersOf(from) {
		to.Unload(from.Load(to, kind))
	}
	return w.revision() != before
}

// consign returns all that a region has for the others. Like a courier, it leaves out the notices that they hold.
func (w *world) consign(from *ledgertest.Region) (parcels []parcel) {
	from.Notices()
	for _, to := range w.peersOf(from) {
		var cargo [][]byte
		for notice := range from.View.Notices() {
			if !to.View.Holds(notice) {
				cargo = append(cargo, notice.Raw)
			}
		}
		parcels = append(parcels, parcel{to.ID, append(cargo, from.Load(to, certificate.Controls, certificate.Exports)...)})
	}
	return parcels
}

func (w *world) deliver(parcels []parcel) {
	for _, p := range parcels {
		w.region(p.to).Unload(p.cargo)
	}
}

// settle sails between all regions until nothing changes.
func (w *world) settle() bool {
	for sailing := 0; ; sailing++ {
		demand(sailing < mostSailings, "the regions never fall quiet")
		before := w.revision()
		for _, from := range w.Ledgers {
			w.deliver(w.consign(from))
		}
		if w.revision() == before {
			w.noteHeard()
			return sailing > 0
		}
	}
}

// noteHeard follows a settlement. Unless something was in the way, the purse now knows all that home does.
func (w *world) noteHeard() {
	from, to := w.region(home), w.region(holder)
	if from.Fence().Up || to.Fence().Up || len(from.View.Halts())+len(to.View.Halts()) > 0 || !slices.ContainsFunc(w.all("load", "allow"), w.remembers) {
		return
	}
	for i, t := range w.told {
		w.told[i].heard = t.heard || t.signed == nil || w.remembers(t)
	}
}

// loadBoat sends cargo to sea, where it outlasts whatever befalls its source.
func (w *world) loadBoat(from *ledgertest.Region) bool {
	w.boat = append(w.boat, w.consign(from)...)
	return true
}

func (w *world) land() bool {
	landed := w.boat
	w.boat = nil
	w.deliver(landed)
	return landed != nil
}

// announce gives a new amendment to the region that it is about, and unless there is a split, to the others.
func (w *world) announce(about *ledgertest.Region, amendment []byte) {
	w.amendments = append(w.amendments, amendment)
	for _, r := range w.Ledgers {
		if r == about || !w.split {
			w.hear(r)
		}
	}
}

// hear gives a region the amendments that it lacks.
func (w *world) hear(r *ledgertest.Region) bool {
	lacking := w.amendments[r.Charter().Number:]
	r.Unload(lacking)
	demand(r.Charter().Number == w.Charter.Number, "a region refuses an amendment", r.ID)
	return len(lacking) > 0
}
