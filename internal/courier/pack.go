package courier

import (
	"fmt"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A cut is a slice that has yet to be sealed.
type cut struct {
	cargo.Span
	slice []byte
}

// cutSome cuts the first of the wanted records into so many slices at most.
func (c *Courier) cutSome(under certificate.SignedCheckpoint, want certificate.Interval, most int) (cuts []cut, err error) {
	for len(cuts) < most && !want.Empty() {
		slice, end, err := c.node.Cut(under, want)
		if err != nil {
			return nil, fmt.Errorf("cutting a slice: %w", err)
		}
		cuts = append(cuts, cut{cargo.Span{Stream: under.Stream, Records: certificate.Interval{First: want.First, End: end}}, slice})
		want.First = end
	}
	return cuts, nil
}

func (c *Courier) seal(network *charter.Charter, cut cut, with escort) ([]byte, error) {
	cancels, cancelled, err := c.cancelsOf(cut.Span, with)
	if err != nil {
		return nil, err
	}
	return cargo.SealBehind(cancels, network, c.node.ID(), c.node.Keys(), cargo.Contents{Slice: cut.slice, Cancelled: cancelled})
}

// pack seals as many of the wanted records as one parcel holds.
func (c *Courier) pack(network *charter.Charter, under certificate.SignedCheckpoint, want certificate.Interval, with escort) (frame []byte, end uint64, err error) {
	cuts, err := c.cutSome(under, want, 1)
	if err != nil {
		return nil, 0, err
	}
	frame, err = c.seal(network, cuts[0], with)
	return frame, cuts[0].Records.End, err
}
