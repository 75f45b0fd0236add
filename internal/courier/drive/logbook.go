package drive

import (
	"crypto/sha256"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
)

// A Logbook lists what an office has put on drives, until that is settled.
type Logbook struct {
	// FromSource has the records that their own source put there.
	FromSource []cargo.Span `json:"from_source"`
	// Epoch is that of the keys which signed those.
	Epoch uint32 `json:"epoch,omitempty"`
	// Sources has the same of other regions.
	Sources []cargo.SourceEpoch `json:"sources,omitempty"`
	// Relayed has the other parcels. One may be junk that a stolen key has labelled,
	// so it stands only for its very bytes, and not for its records.
	Relayed []ParcelName `json:"relayed"`
}

// A ParcelName names a parcel by its label, and by the hash of its frame.
type ParcelName struct {
	Span cargo.Span        `json:"span"`
	Hash [sha256.Size]byte `json:"hash"`
}

func nameParcel(piece cargo.Piece) ParcelName {
	return ParcelName{piece.Parcel.Span, sha256.Sum256(piece.Frame)}
}

// Logbook returns what is still unsettled of an earlier logbook, and all that this load wrote or found.
func (l *Loaded) Logbook(earlier Logbook) Logbook {
	earlier, fromSource := earlier.in(l.manifest), cargo.Spans{}
	fromSource.Add(l.StillUnsettled(earlier.FromSource)...)
	fromSource.Add(l.fromSource.List()...)
	relayed := slices.DeleteFunc(slices.Clone(earlier.Relayed), func(parcel ParcelName) bool {
		return l.relayed[parcel] || l.isSettled(parcel.Span)
	})
	for parcel := range l.relayed {
		relayed = append(relayed, parcel)
	}
	return Logbook{fromSource.List(), earlier.Epoch, earlier.Sources, relayed}
}

// in returns a logbook that has forgotten what keys of an earlier epoch signed.
func (l Logbook) in(manifest cargo.Manifest) Logbook {
	if l.Epoch < manifest.Epoch {
		l.FromSource, l.Epoch = nil, manifest.Epoch
	}
	for _, source := range manifest.Sources {
		if !slices.Contains(l.Sources, source) {
			l.FromSource = slices.DeleteFunc(slices.Clone(l.FromSource), func(span cargo.Span) bool { return span.Stream.Source == source.Region })
			l.Sources = append(slices.DeleteFunc(slices.Clone(l.Sources), func(old cargo.SourceEpoch) bool { return old.Region == source.Region }), source)
		}
	}
	return l
}

// without returns a logbook that has forgotten some streams.
func (l Logbook) without(streams map[certificate.Stream]bool) Logbook {
	l.FromSource = slices.DeleteFunc(slices.Clone(l.FromSource), func(span cargo.Span) bool { return streams[span.Stream] })
	l.Relayed = slices.DeleteFunc(slices.Clone(l.Relayed), func(parcel ParcelName) bool { return streams[parcel.Span.Stream] })
	return l
}
