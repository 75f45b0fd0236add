package drive

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"strings"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A pair is one way between two regions, with its two streams.
type pair struct{ source, destination charter.RegionID }

func pairOf(parcel *cargo.Parcel) pair { return pair{parcel.Stream.Source, parcel.Stream.Destination} }

func (p pair) control() certificate.Stream {
	return certificate.Stream{Source: p.source, Destination: p.destination, Kind: certificate.Controls}
}

func (p pair) exports() certificate.Stream {
	return certificate.Stream{Source: p.source, Destination: p.destination, Kind: certificate.Exports}
}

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
	// lostBelow bounds the control that has been lost to damage. A parcel whose label names control
	// up to there may go, since the destination then keeps out what that could cancel.
	lostBelow map[pair]uint64
	// doubted pairs have lost something from a file that their source wrote. It may have been loaded again since.
	doubted map[pair]bool
	// damaged are the files that a relay wrote, and that have lost something.
	damaged []file
	// unbounded pairs have such a file whose name does not say what it held. Nothing can show that all of it
	// is sound elsewhere, so their exports go only from a relay that has loaded them with all the control that it has.
	unbounded map[pair]bool
	sound     cargo.Spans
	// unknownKeys is the newest epoch of the control that a relay left, and that was called forged.
	// An amendment may be missing, which only exports under older keys could do without.
	unknownKeys map[pair]uint32
}

func (u *unloading) newMissingControl() *missingControl {
	return &missingControl{
		drive: u.drive, notices: u.notices, sound: cargo.Spans{}, lostBelow: map[pair]uint64{},
		awaited: map[pair]bool{}, doubted: map[pair]bool{}, unbounded: map[pair]bool{}, unknownKeys: map[pair]uint32{},
	}
}

func (m *missingControl) lets(from file, exports cargo.Piece) bool {
	if exports.Parcel == nil {
		return true
	}
	of := pairOf(exports.Parcel)
	if exports.Parcel.Cancels.End < m.lostBelow[of] {
		return false
	}
	return !m.awaited[of] && (!m.unbounded[of] || from.isBounded()) && exports.Parcel.Epoch >= m.unknownKeys[of]
}

// noteOffered takes the destination's word on a parcel of control. One that a relay left, and that
// will never be taken, holds back no export under keys as new: one stolen key can have any relay carry such junk.
func (m *missingControl) noteOffered(from file, parcel *cargo.Parcel, result cargo.Delivery) {
	switch {
	case result.Skipped() == result.Unanswered:
		m.sound.Add(parcel.Span)
	case result.Postponed() > 0:
		m.awaited[pairOf(parcel)] = true
	case !from.isRelayed():
		m.doubted[pairOf(parcel)] = true
	case result.Forged > 0:
		m.unknownKeys[pairOf(parcel)] = max(m.unknownKeys[pairOf(parcel)], parcel.Epoch)
	}
}

// forgetKnownKeys lets exports pass forged control if the destination has its keys. No amendment will make that good.
func (m *missingControl) forgetKnownKeys(ctx context.Context, destination Harbour) {
	if len(m.unknownKeys) == 0 {
		return
	}
	network := m.drive.amended(m.notices)
	if manifest, err := destination.Manifest(ctx); err != nil || manifest.Charter < network.Number {
		return
	}
	maps.DeleteFunc(m.unknownKeys, func(of pair, epoch uint32) bool {
		source := network.Region(of.source)
		return source != nil && source.NodesAt(epoch) != nil
	})
}

// noteRead takes what could not be read of a file of control.
func (m *missingControl) noteRead(f file, skipped cargo.Delivery) {
	switch {
	case !lostSomething(skipped):
	case f.isRelayed():
		m.damaged = append(m.damaged, f)
		m.unbounded[f.pair()] = m.unbounded[f.pair()] || !f.isBounded()
	default:
		m.doubted[f.pair()] = true
	}
}

// lostSomething takes what could not be read of a file.
func lostSomething(skipped cargo.Delivery) bool { return skipped.Damaged+skipped.TooNew > 0 }

// settleDoubts lets a pair's exports go if all the control that may have been lost
// is sound or has been acknowledged. The statements need no checking: whoever
// could forge one here could as well remove the cancel.
func (m *missingControl) settleDoubts() {
	for _, f := range m.damaged {
		m.noteAcknowledged(f.pair().destination)
		switch records, named := f.bounds(); {
		case m.hasAllOf(f):
		case named:
			m.noteLost(f.pair(), records.End)
		default:
			m.awaited[f.pair()] = true
		}
	}
	for doubted := range m.doubted {
		m.noteAcknowledged(doubted.destination)
		// What the source left when it last loaded this drive counts what it wrote, but for late cancels. Another region's copy may be older.
		switch statement := m.drive.statementLeftBy(doubted.source); {
		case statement == nil:
			m.awaited[doubted] = true
		case !m.hasAllControl(statement, doubted.destination):
			m.noteLost(doubted, countedControl(statement, doubted.destination).End)
		}
	}
}

func (m *missingControl) noteLost(of pair, end uint64) { m.lostBelow[of] = max(m.lostBelow[of], end) }

func (m *missingControl) noteAcknowledged(destination charter.RegionID) {
	for _, notice := range m.notices {
		if statement := statementBy(destination, notice); statement != nil {
			m.sound.Add(cargo.Acknowledged(statement)...)
		}
	}
}

// hasAllOf judges a relay's file by its name, or else by the source's newest statement, which [Drive.Notices] puts first.
func (m *missingControl) hasAllOf(relayed file) bool {
	of := relayed.pair()
	if records, named := relayed.bounds(); named {
		return m.sound.Covers(cargo.Span{Stream: of.control(), Records: records})
	}
	for _, notice := range m.notices {
		if statement := statementBy(of.source, notice); statement != nil {
			return m.hasAllControl(statement, of.destination)
		}
	}
	return false
}

func (m *missingControl) hasAllControl(source *certificate.Statement, destination charter.RegionID) bool {
	written := cargo.Span{Stream: pair{source.Region, destination}.control(), Records: countedControl(source, destination)}
	return m.sound.Count(written) == written.Records.Len()
}

func countedControl(source *certificate.Statement, destination charter.RegionID) certificate.Interval {
	for _, with := range source.Pairs {
		if with.Peer == destination {
			return certificate.Interval{First: certificate.Floor(with.Generation), End: with.ControlsMade}
		}
	}
	return certificate.Interval{}
}

// statementLeftBy returns a region's own statement from its own file of notices, or nil.
func (d *Drive) statementLeftBy(region charter.RegionID) (left *certificate.Statement) {
	files, _ := d.files(noticesDir, nameFor(region)+suffix)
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
