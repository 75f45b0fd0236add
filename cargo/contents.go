package cargo

import (
	"errors"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/wire"
)

// maxMarkBytes is twice what it takes to mark every other export of a full slice.
const maxMarkBytes = 2 * certificate.MaxRecords

// Contents are what only a parcel's destination can read.
type Contents struct {
	Slice []byte
	// Cancelled marks the exports that the control in [Label.Cancels] may cancel. The others need
	// not wait for it. If it is nil the parcel does not say, and any of them may be cancelled.
	//
	// It is one node's word, so it may keep an export out for now, and never refuses one.
	Cancelled *certificate.Intervals
}

func (c Contents) message() []byte {
	if c.Cancelled == nil {
		return compress(c.Slice)
	}
	marks, _ := c.Cancelled.AppendBinary(nil)
	return append(wire.AppendBytes([]byte{withMarks}, marks), compress(c.Slice)...)
}

func parseContents(message []byte, label Label) (c Contents, err error) {
	if len(message) > 0 && message[0] == withMarks {
		r := wire.NewReader(message[1:])
		marks := r.Bytes(maxMarkBytes)
		message, c.Cancelled = r.Rest(), new(certificate.Intervals)
		if err := errors.Join(r.Close(), c.Cancelled.UnmarshalBinary(marks)); err != nil {
			return Contents{}, err
		}
		if label.Cancels.Empty() || !liesWithin(c.Cancelled, label.Records) {
			return Contents{}, errors.New("the marks do not fit the label")
		}
	}
	c.Slice, err = expand(message)
	return c, err
}

func liesWithin(set *certificate.Intervals, bounds certificate.Interval) bool {
	for run := range set.All() {
		if run.First < bounds.First || run.End > bounds.End {
			return false
		}
	}
	return true
}
