package drive

import (
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/durable"
)

// dropDamagedRelayed clears the way for what a relay is about to load, and returns the streams that it
// must load afresh. Damage in a relay's file of control holds back all the pair's exports, and a ferry may never
// call at their source. No relay can tell whether it has what was lost. So, as in a spool, the exports go with it.
func (d *Drive) dropDamagedRelayed(toLoad []cargo.Span) (dropped map[certificate.Stream]bool) {
	pairs := map[pair]bool{}
	for _, span := range toLoad {
		pairs[pair{span.Stream.Source, span.Stream.Destination}] = true
	}
	dropped = map[certificate.Stream]bool{}
	for of := range pairs {
		files, _ := d.files(dirFor(of.destination), nameFor(of.source)+"-")
		controls, exports := byKind(files)
		damaged := slices.DeleteFunc(controls, func(f file) bool {
			return !f.isRelayed() || !d.isDamaged(f, func(*cargo.Parcel) bool { return false })
		})
		if len(damaged) > 0 {
			d.removeInOrder(slices.Concat(exports, damaged))
			dropped[of.control()], dropped[of.exports()] = true, true
		}
	}
	return dropped
}

// removeInOrder stops at a file that will not go. It removes none if any has cargo in another format.
func (d *Drive) removeInOrder(files []file) {
	for _, f := range files {
		if skipped, _ := d.read(f, func(cargo.Piece) {}); skipped.TooNew+skipped.TooOld > 0 {
			return
		}
	}
	for _, f := range files {
		if durable.Remove(d.disk, f.path) != nil {
			return
		}
	}
}
