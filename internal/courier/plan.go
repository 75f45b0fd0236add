package courier

import (
	"crypto/ecdh"
	"errors"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
)

// The decisions in this file touch no socket, clock or goroutine, so the
// simulation makes them just as a running node does.

// controlOf returns the stream that holds the cancels of a stream of exports.
func controlOf(exports certificate.Stream) certificate.Stream {
	exports.Kind = certificate.Controls
	return exports
}

// Unsettled returns every record of home's that its destination has not
// certified receiving, control first.
func Unsettled(view ledger.View, network *charter.Charter, home charter.RegionID) (spans []cargo.Span) {
	for _, kind := range spool.ControlFirst {
		for _, region := range network.Regions {
			if region.ID != home {
				spans = append(spans, unsettledIn(view, certificate.Stream{Source: home, Destination: region.ID, Kind: kind})...)
			}
		}
	}
	return spans
}

func unsettledIn(view ledger.View, stream certificate.Stream) (spans []cargo.Span) {
	for _, records := range view.Unsettled(stream) {
		spans = append(spans, cargo.Span{Stream: stream, Records: records})
	}
	return spans
}

// Sort puts a delivery in the order in which it must be taken in: notices as
// they came, then control, then exports. A piece may be started only when all
// of an earlier rank have been applied.
func Sort(pieces []cargo.Piece) {
	slices.SortStableFunc(pieces, func(a, b cargo.Piece) int { return rank(a) - rank(b) })
}

const (
	rankNotice = iota
	rankControl
	rankExports
)

func rank(piece cargo.Piece) int {
	switch {
	case piece.Parcel == nil:
		return rankNotice
	case piece.Parcel.Stream.Kind == certificate.Controls:
		return rankControl
	default:
		return rankExports
	}
}

// Unpack returns what is in a parcel for home, or else no slice and the reason why
// the parcel is skipped.
func Unpack(network *charter.Charter, home charter.RegionID, secrets []*ecdh.PrivateKey, parcel *cargo.Parcel) (cargo.Contents, cargo.Delivery) {
	if parcel.Network != network.Network || parcel.Stream.Destination != home {
		return cargo.Contents{}, cargo.Delivery{Misaddressed: 1}
	}
	if err := parcel.Verify(network); err != nil {
		return cargo.Contents{}, spool.Unverified(parcel, err)
	}
	contents, err := parcel.Contents(secrets)
	switch {
	case err == nil:
		return contents, cargo.Delivery{}
	case errors.Is(err, cargo.ErrNotRecipient):
		return cargo.Contents{}, cargo.Delivery{Unopened: 1}
	case errors.Is(err, cargo.ErrNewerFormat):
		return cargo.Contents{}, cargo.Delivery{TooNew: 1}
	case errors.Is(err, cargo.ErrOlderFormat):
		return cargo.Contents{}, cargo.Delivery{TooOld: 1}
	default:
		return cargo.Contents{}, cargo.Delivery{Forged: 1}
	}
}
