package drive

import (
	"fmt"
	"path/filepath"
	"strings"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
)

const (
	// relayedMark is in the name of a file that another region than its source wrote.
	relayedMark = "-via-"
	// boundsFormat follows it, with the first record that the file may hold and the one
	// after the last. A relay's cargo can be newer than every statement, so nothing else says what damage has hidden.
	boundsFormat = "%d-%d-"
)

func (f file) isRelayed() bool {
	return strings.Contains(strings.ToLower(filepath.Base(f.path)), relayedMark)
}

// bounds returns the records that a relay's file may hold. Older releases did not name them.
func (f file) bounds() (records certificate.Interval, named bool) {
	_, rest, _ := strings.Cut(strings.ToLower(filepath.Base(f.path)), relayedMark)
	_, err := fmt.Sscanf(rest, boundsFormat, &records.First, &records.End)
	return records, err == nil && !records.Empty()
}

// isBounded reports whether a relay named the file for its records.
func (f file) isBounded() bool {
	_, named := f.bounds()
	return named
}

// behindUnboundedDamage returns the streams of exports whose pair has damaged control in a relay's file with no bounds.
func (d *Drive) behindUnboundedDamage() map[certificate.Stream]bool {
	behind := map[certificate.Stream]bool{}
	files, _ := d.files("", "from-")
	controls, _ := byKind(files)
	for _, f := range controls {
		if f.isRelayed() && !f.isBounded() && d.isDamaged(f, func(*cargo.Parcel) bool { return true }) {
			behind[f.pair().exports()] = true
		}
	}
	return behind
}
