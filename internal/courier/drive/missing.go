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
	// doubted pairs have lost something from a file. It may have been junk, or have been
	// loaded again since. The value is true if a relay wrote any such file.
	doubted map[pair]bool
	sound   cargo.Spans
	// unknownKeys is the newest epoch of the control that a relay left, and that was called forged.
	// An amendment may be missing, which only exports under older keys could do without.
	unknownKeys map[pair]uint32
}

func (u *unloading) newMissingControl() *missingControl {
	return &missingControl{
		drive: u.drive, notices: u.notices, sound: cargo.Spans{},
		awaited: map[pair]bool{}, doubted: map[pair]bool{}, unknownKeys: map[pair]uint32{},
	}
}

func (m *missingControl) lets(exports cargo.Piece) bool {
	parcel := exports.Parcel
	return parcel == nil || !m.awaited[pairOf(parcel)] && parcel.Epoch >= m.unknownKeys[pairOf(parcel)]
}

// noteOffered takes the destination's word on a parcel of control. One that a relay left, and that
// will never be taken, holds back no export under keys as new: one stolen key can have any relay carry such junk.
func (m *missingControl) noteOffered(from file, parcel *cargo.Parcel, result cargo.Delivery) {
	switch {
	case result.Skipped() == 0:
		m.sound.Add(parcel.Span)
	case result.Postponed() > 0:
		m.awaited[pairOf(parcel)] = true
	case !from.isRelayed():
		m.doubt(pairOf(parcel), from)
	case result.Forged > 0:
		m.unknownKeys[pairOf(parcel)] = max(m.unknownKeys[pairOf(parcel)], parcel.Epoch)
	}
}

// noteRead takes what could not be read of a file of control.
func (m *missingControl) noteRead(f file, skipped cargo.Delivery) {
	if f.lostSomething(skipped) {
		m.doubt(f.pair(), f)
	}
}

// lostSomething takes what could not be read of a file. No load that finishes leaves an empty one.
func (f file) lostSomething(skipped cargo.Delivery) bool {
	return f.isEmpty() || skipped.Damaged+skipped.TooNew > 0
}

func (f file) isEmpty() bool { return f.bytes == 0 }

func (m *missingControl) doubt(of pair, in file) { m.doubted[of] = m.doubted[of] || in.isRelayed() }

// settleDoubts lets a pair's exports go if all the control that their source's statement counts
// is sound or has been acknowledged. The statements need no checking: whoever
// could forge one here could as well remove the cancel.
func (m *missingControl) settleDoubts() {
	for doubted, relayed := range m.doubted {
		for _, notice := range m.notices {
			if statement := statementBy(doubted.destination, notice); statement != nil {
				m.sound.Add(cargo.Acknowledged(statement)...)
			}
		}
		// What the source left when it last loaded this drive counts just what it wrote.
		statement := m.drive.statementLeftBy(doubted.source)
		if relayed || statement == nil {
			statement = m.newestStatementBy(doubted.source)
		}
		if statement == nil || !m.hasAllControl(statement, doubted.destination) {
			m.awaited[doubted] = true
		}
	}
}

func (m *missingControl) hasAllControl(source *certificate.Statement, destination charter.RegionID) bool {
	stream := certificate.Stream{Source: source.Region, Destination: destination, Kind: certificate.Controls}
	for _, with := range source.Pairs {
		written := certificate.Interval{First: certificate.Floor(with.Generation), End: with.ControlsMade}
		if with.Peer == destination && !written.Empty() && m.sound.Count(cargo.Span{Stream: stream, Records: written}) < written.Len() {
			return false
		}
	}
	return true
}

// newestStatementBy relies on the order of [Drive.Notices].
func (m *missingControl) newestStatementBy(region charter.RegionID) *certificate.Statement {
	for _, notice := range m.notices {
		if statement := statementBy(region, notice); statement != nil {
			return statement
		}
	}
	return nil
}

// statementLeftBy returns a region's own statement from its own file of notices, or nil.
func (d *Drive) statementLeftBy(region charter.RegionID) (left *certificate.Statement) {
	files, _ := d.files(noticesDir, nameFor(region))
	for _, f := range files {
		d.read(f, func(piece cargo.Piece) {
			if statement := statementBy(region, piece.Notice); statement != nil {
				left = statement
			}
		})
	}
	return left
}

// statementBy returns nil if a notice is anything else.
func statementBy(region charter.RegionID, notice []byte) *certificate.Statement {
	note, _ := certificate.ReopenNotice(notice)
	if statement, ok := note.(*certificate.Statement); ok && statement.Region == region {
		return statement
	}
	return nil
}
