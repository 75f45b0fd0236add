package ledger

import "kestrelsound.coop/islandline/charter"

// Exports that wait in a lost volume cannot be judged. A step of Release may be told which
// archived slices are lost. It leaves those of their runs that have no tally waiting, as if they did not fit, and no longer counts
// them as work. Nothing is guessed, so a proposer who is wrong about what is lost only delays them until Reconsider.

// passedOverTable has the end of the highest such run, by its source.
const passedOverTable Table = 109

func (l *Ledger) passOver(from *peer, end uint64) {
	highest, _ := l.view.count(passedOverTable, key(uint64(from.Region)))
	l.putCount(passedOverTable, key(uint64(from.Region)), max(highest, end))
}

// PassedOver returns the regions from which exports wait that Release has passed over.
func (v View) PassedOver() (sources []charter.RegionID) {
	for parts, end := range keyedRows[count](v, passedOverTable, 1) {
		if from, _ := v.Peer(charter.RegionID(parts[0])); uint64(end) > from.floor() {
			sources = append(sources, from.Region)
		}
	}
	return sources
}

// Reconsider has Release judge again all that waits from those regions, since a volume may be back.
func (l *Ledger) Reconsider() {
	for _, source := range l.view.PassedOver() {
		l.books.Delete(passedOverTable, key(uint64(source)))
		from := l.peer(source)
		from.leastWaiting = 1 // The sweep finds what it truly is.
		from.sweep = sweep{all: true}
		from.unsaved = true
	}
}
