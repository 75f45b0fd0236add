package certificate

import (
	"math"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A Handover says how far each of a region's streams had come when a new epoch
// of keys began. The new keys sign it. Whoever holds it need not trust the old
// keys for anything later, and can still settle all that they certified.
type Handover struct {
	Network charter.NetworkID
	Region  charter.RegionID
	Epoch   uint32 // the new one
	Pins    []Pin
}

// A Pin is one outbound stream at the moment of a handover.
type Pin struct {
	Destination charter.RegionID
	Kind        Kind
	Head        Head
}

// Pin returns where a stream stood. One that is not listed was empty.
func (h *Handover) Pin(stream Stream) Head {
	for _, pin := range h.Pins {
		if stream == (Stream{h.Region, pin.Destination, pin.Kind}) {
			return pin.Head
		}
	}
	return Head{0, emptyRoot}
}

// Allows reports whether a checkpoint is still good after the handover. One of
// an earlier epoch must not go past its stream's pin, nor differ at it. A
// shorter one can be compared with the pin only by slices that join the two.
func (h *Handover) Allows(c Checkpoint) bool {
	if c.Stream.Source != h.Region || c.Epoch >= h.Epoch {
		return true
	}
	pin := h.Pin(c.Stream)
	return c.Size < pin.Size || c.Head == pin
}

// Text implements [Note].
func (h *Handover) Text() []byte { return noticeText(h.author(), "handover", h.append(nil)) }

func (h *Handover) author() author { return author{h.Network, h.Region, h.Epoch} }

// Seal returns the signed handover as it travels.
func (h *Handover) Seal(q Quorum) []byte { return q.append(h.append(nil)) }

// AppendBinary appends the handover without signatures. It never fails.
func (h *Handover) AppendBinary(b []byte) ([]byte, error) { return h.append(b), nil }

// UnmarshalBinary reads what AppendBinary wrote.
func (h *Handover) UnmarshalBinary(b []byte) error {
	r, err := readTagged(b, handoverTag, MaxNoticeBytes)
	if err != nil {
		return err
	}
	*h = *readHandover(r)
	return r.Close()
}

func (h *Handover) append(b []byte) []byte {
	b = appendNumbers(h.author().append(append(b, handoverTag, version)), uint64(len(h.Pins)))
	for _, pin := range h.Pins {
		b = pin.Head.append(appendNumbers(b, uint64(pin.Destination), uint64(pin.Kind)))
	}
	return b
}

func readHandover(r *wire.Reader) *Handover {
	by := readAuthor(r)
	h := &Handover{Network: by.network, Region: by.region, Epoch: by.epoch}
	for count := r.Count(2 * math.MaxUint16); count > 0 && r.Err() == nil; count-- {
		h.Pins = append(h.Pins, Pin{readRegion(r), readKind(r), readHead(r)})
	}
	return h
}
