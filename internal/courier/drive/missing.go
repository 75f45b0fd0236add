package drive

import (
	"fmt"
	"path/filepath"
	"strings"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A pair is one way between two regions, with its two streams.
type pair struct{ source, destination charter.RegionID }

func pairOf(parcel *cargo.Parcel) pair { return pair{parcel.Stream.Source, parcel.Stream.Destination} }

// pair goes by a file's name, which is all that a damaged one may have. A region that is not named is zero.
func (f file) pair() (named pair) {
	fmt.Sscanf(strings.ToLower(filepath.Base(f.path)), "from-%d", &named.source)
	fmt.Sscanf(strings.ToLower(filepath.Base(filepath.Dir(f.path))), "to-%d", &named.destination)
	return named
}

// A missingControl finds the pairs whose exports must stay on the drive, since they
// might pass a cancel that came with them.
type missingControl struct {
	drive   *Drive
	notices [][]byte

	awaited map[pair]bool
	// doubted pairs have lost something from a file of their source's own. It may have
	// been junk, or have been loaded again since.
	doubted map[pair]bool
	sound   cargo.Spans
}

func (u *unloading) newMissingControl() *missingControl {
	return &missingControl{drive: u.drive, notices: u.notices, awaited: map[pair]bool{}, doubted: map[pair]bool{}, sound: cargo.Spans{}}
}

func (m *missingControl) lets(exports cargo.Piece) bool {
	return exports.Parcel == nil || !m.awaited[pairOf(exports.Parcel)]
}

// noteOffered takes the destination's word on a parcel of control. One that a relay left, and that
// will never be taken, holds nothing back: a single stolen key can have any relay carry such junk.
func (m *missingControl) noteOffered(from file, parcel *cargo.Parcel, result cargo.Delivery) {
	switch {
	case result.Skipped() == 0:
		m.sound.Add(parcel.Span)
	case result.Postponed() > 0:
		m.awaited[pairOf(parcel)] = true
	case !from.isRelayed():
		m.doubted[pairOf(parcel)] = true
	}
}

// noteRead takes what could not be read of a file of control. No statement need be as new
// as a relay's file, so that one is awaited until a load clears it away.
func (m *missingControl) noteRead(f file, skipped cargo.Delivery) {
	switch {
	case skipped.Damaged+skipped.TooNew == 0:
	case f.isRelayed():
		m.awaited[f.pair()] = true
	default:
		m.doubted[f.pair()] = true
	}
}

// settleDoubts lets a pair's exports go if all the control that their source had written, when it last
// loaded this drive, is sound or has been acknowledged. The statements need no checking: whoever
// could forge one here could as well remove the cancel.
func (m *missingControl) settleDoubts() {
	for doubted := range m.doubted {
		for _, notice := range m.notices {
			if statement := statementBy(doubted.destination, notice); statement != nil {
				m.sound.Add(cargo.Acknowledged(statement)...)
			}
		}
		written, known := m.drive.controlWritten(doubted)
		if !known || m.sound.Count(written) < written.Records.Len() {
			m.awaited[doubted] = true
		}
	}
}

// controlWritten reads a pair's control stream's extent from the notices that its source left.
func (d *Drive) controlWritten(of pair) (written cargo.Span, known bool) {
	written.Stream = certificate.Stream{Source: of.source, Destination: of.destination, Kind: certificate.Controls}
	files, _ := d.files(noticesDir, nameFor(of.source))
	for _, f := range files {
		d.read(f, func(piece cargo.Piece) {
			statement := statementBy(of.source, piece.Notice)
			if statement == nil {
				return
			}
			known = true
			for _, with := range statement.Pairs {
				if with.Peer == of.destination && with.ControlsMade > written.Records.End {
					written.Records = certificate.Interval{First: certificate.Floor(with.Generation), End: with.ControlsMade}
				}
			}
		})
	}
	return written, known
}

// statementBy returns nil if a notice is anything else.
func statementBy(region charter.RegionID, notice []byte) *certificate.Statement {
	note, _ := certificate.ReopenNotice(notice)
	if statement, ok := note.(*certificate.Statement); ok && statement.Region == region {
		return statement
	}
	return nil
}
