package certificate

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

const (
	// MaxLinks bounds the signatures that one record can make its destination check.
	MaxLinks = 8
	// MaxLinkBytes is room for a recovery with two signatures, and not for one with three.
	MaxLinkBytes = 384
)

// A Deed shows which keys are the member's own, without resting on her region's word.
type Deed struct {
	// Founders could spend the account when its home first named the purse. A purse of level 1 has none.
	Founders []charter.Key
	// Links are the signed orders that have given the account a spending key since, oldest first.
	Links [][]byte
}

// Anchor returns that of the purse which the deed founds for an account.
func (d Deed) Anchor(home charter.Address) charter.Anchor {
	if len(d.Founders) == 0 {
		return charter.Anchor{}
	}
	sum := sha256.Sum256(appendKeys(appendAddress([]byte("islandline purse\n"), home), d.Founders))
	return charter.Anchor(sum[:])
}

func (d Deed) empty() bool { return len(d.Founders)+len(d.Links) == 0 }

// appendDeed writes a founder who is among the record's own keys as one more than her place there.
func appendDeed(b []byte, d Deed, listed []charter.Key) []byte {
	b = appendNumbers(b, uint64(len(d.Founders)))
	for _, founder := range d.Founders {
		place := placeAmong(listed, founder)
		if b = appendNumbers(b, place); place == 0 {
			b = append(b, founder[:]...)
		}
	}
	b = appendNumbers(b, uint64(len(d.Links)))
	for _, link := range d.Links {
		b = wire.AppendBytes(b, link)
	}
	return b
}

func placeAmong(listed []charter.Key, key charter.Key) uint64 {
	return uint64(slices.Index(listed, key) + 1)
}

func readDeed(r *wire.Reader, listed []charter.Key) (d Deed) {
	for range r.Count(MaxKeys) {
		var founder charter.Key
		place := readAtMost(r, uint64(len(listed)), "a founder's place")
		if place == 0 {
			r.Fill(founder[:])
		} else {
			founder = listed[place-1]
		}
		if place != placeAmong(listed, founder) {
			r.Fail("a founder who is not given by her first place among the keys")
		}
		d.Founders = append(d.Founders, founder)
	}
	for range r.Count(MaxLinks) {
		d.Links = append(d.Links, bytes.Clone(r.Bytes(MaxLinkBytes)))
	}
	return d
}

func readAnchor(r *wire.Reader) (anchor charter.Anchor) {
	r.Fill(anchor[:])
	return anchor
}

// PurseDetails name the purse that an export loads, or else the one that makes it.
type PurseDetails struct {
	Anchor charter.Anchor // not zero
	// The rest are only a load's or a grant's.

	// Trip is the Stamp of the last [Recall] before it, or the [FirstStamp] of its home's generation if that is higher.
	Trip  uint64
	Deed  Deed
	Limit Limit
	// Confined is as in a [VisitorChange].
	Confined Places
}

func (p *PurseDetails) append(b []byte, of *Export) []byte {
	if b = append(b, p.Anchor[:]...); !of.Purpose.Loads() {
		return b
	}
	return p.Limit.append(appendDeed(appendNumbers(b, p.Trip), p.Deed, of.Keys))
}

func readPurseDetails(r *wire.Reader, of *Export) *PurseDetails {
	p := &PurseDetails{Anchor: readAnchor(r)}
	if p.Anchor.IsZero() {
		r.Fail("a purse whose anchor is zero")
	}
	if of.Purpose.Loads() {
		p.Trip = r.Uvarint()
		p.Deed = readDeed(r, of.Keys)
		p.Limit = readLimit(r)
	}
	return p
}

// Anchor is zero unless the export has [PurseDetails].
func (e *Export) Anchor() charter.Anchor { return e.purse().Anchor }

// Trip is zero unless the export has [PurseDetails].
func (e *Export) Trip() uint64 { return e.purse().Trip }

// Deed is empty unless the export has [PurseDetails].
func (e *Export) Deed() Deed { return e.purse().Deed }

func (e *Export) purse() PurseDetails {
	if e.Purse == nil {
		return PurseDetails{}
	}
	return *e.Purse
}

// A Recall ends every trip of a purse below Stamp. The purse sends home all but the loads of later trips,
// once for each stamp, so home may repeat the record for ever.
type Recall struct {
	Home   charter.AccountID
	Anchor charter.Anchor // not zero
	// Stamp is the [FirstStamp] of her home's generation when the member asked, plus the date.
	Stamp uint64
}

// AppendLeaf implements [Control].
func (c Recall) AppendLeaf(b []byte) []byte {
	return append(appendNumbers(b, recallTag, uint64(c.Home), c.Stamp), c.Anchor[:]...)
}

func readRecall(r *wire.Reader) Recall {
	c := Recall{Home: readAccount(r), Stamp: r.Uvarint(), Anchor: readAnchor(r)}
	if c.Anchor.IsZero() {
		r.Fail("a recall of a purse whose anchor is zero")
	}
	return c
}

// dateBits hold the milliseconds until the year 2527.
const dateBits = 44

// FirstStamp returns the least stamp of a generation of a purse's home. Only home's own loss can make it forget a stamp.
func FirstStamp(generation uint32) uint64 {
	return min(uint64(generation), math.MaxUint64>>dateBits) << dateBits
}

// StampWithin returns what a stamp counts for in the record at some index from a purse's home to its
// holder. None that a thief signs outlasts the generation that home then had.
func StampWithin(known *charter.Charter, home, holder charter.RegionID, index, stamp uint64) uint64 {
	return min(stamp, FirstStamp(HomeGenerationAt(known, home, holder, index))|(1<<dateBits-1))
}

// HomeGenerationAt returns the generation that a purse's home had when it wrote the record at some index to the holder.
func HomeGenerationAt(known *charter.Charter, home, holder charter.RegionID, index uint64) (generation uint32) {
	for then := range known.History() {
		from, to := then.Region(home), then.Region(holder)
		if from == nil || to == nil {
			break
		}
		if generation = from.Generation; generation+to.Generation <= GenerationOf(index) {
			break
		}
	}
	return generation
}
