package drive

import (
	"errors"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// Contents is what can be told about a drive without any secret.
type Contents struct {
	// Charter is the office's, with the drive's amendments applied.
	Charter    *charter.Charter `json:"-"`
	Streams    []StreamContents `json:"streams"`
	Statements []Made           `json:"statements"`
	Amendments uint64           `json:"amendments"`

	Bytes   uint64 `json:"bytes"`
	Damaged uint64 `json:"damaged"`
	Forged  uint64 `json:"forged"`
	TooNew  uint64 `json:"too_new"`
	TooOld  uint64 `json:"too_old"`
}

// StreamContents is the part of one stream that is on a drive.
type StreamContents struct {
	Stream  certificate.Stream `json:"stream"`
	Parcels uint64             `json:"parcels"`
	Bytes   uint64             `json:"bytes"`
	// Records counts each once. Arrived are those of them that the destination's
	// statement on the drive acknowledges.
	Records uint64 `json:"records"`
	Arrived uint64 `json:"arrived"`
}

// Made says when a region made its newest statement on a drive.
type Made struct {
	Region charter.RegionID `json:"region"`
	Time   charter.Time     `json:"time"`
}

// Inspect reads the whole drive, and checks every checksum and signature that
// is in the clear. Progress is in bytes.
func (d *Drive) Inspect(progress Progress) Contents {
	notices, _ := d.Notices()
	contents := Contents{Charter: d.amended(notices)}
	arrived := contents.readNotices(notices)
	files, skipped := d.files("", "")
	streams, carried := make(map[certificate.Stream]StreamContents), cargo.Spans{}
	for _, f := range files {
		passedOver, _ := d.read(f, func(piece cargo.Piece) {
			if piece.Parcel == nil {
				return
			}
			if err := piece.Parcel.Verify(contents.Charter); err != nil {
				contents.countUnverified(err)
				return
			}
			of := streams[piece.Parcel.Stream]
			of.Stream, of.Parcels, of.Bytes = piece.Parcel.Stream, of.Parcels+1, of.Bytes+uint64(len(piece.Frame))
			streams[of.Stream] = of
			carried.Add(piece.Parcel.Span)
		})
		skipped.Add(passedOver)
		progress.report(skipped.Bytes, totalBytes(files))
	}
	for _, stream := range slices.SortedFunc(maps.Keys(streams), cargo.CompareStreams) {
		of := streams[stream]
		for records := range carried[stream].All() {
			of.Records += records.Len()
			of.Arrived += arrived.Count(cargo.Span{Stream: stream, Records: records})
		}
		contents.Streams = append(contents.Streams, of)
	}
	contents.Bytes = skipped.Bytes
	contents.Damaged = skipped.Damaged
	contents.TooNew += skipped.TooNew
	contents.TooOld += skipped.TooOld
	return contents
}

// readNotices counts the notices, and returns what their statements acknowledge.
func (c *Contents) readNotices(notices [][]byte) cargo.Spans {
	arrived := cargo.Spans{}
	newest := make(map[charter.RegionID]*certificate.Statement)
	for _, notice := range notices {
		if amendment, err := charter.ReadAmendment(notice); err == nil && amendment.Number <= c.Charter.Number {
			c.Amendments++
			continue
		}
		if _, err := c.Charter.Swap(notice); errors.Is(err, charter.ErrAlreadySwapped) {
			continue
		}
		note, err := certificate.OpenNotice(c.Charter, notice)
		switch {
		case err == nil:
			statement := note.(*certificate.Statement)
			arrived.Add(cargo.Acknowledged(statement)...)
			// Its number says which is newer. Its date may have gone back.
			if known := newest[statement.Region]; known == nil || statement.Number > known.Number {
				newest[statement.Region] = statement
			}
		default:
			c.countUnverified(err)
		}
	}
	for _, region := range slices.Sorted(maps.Keys(newest)) {
		c.Statements = append(c.Statements, Made{region, newest[region].Made})
	}
	return arrived
}

// countUnverified calls a piece forged only if nothing else explains why it did not verify.
func (c *Contents) countUnverified(err error) {
	switch {
	case errors.Is(err, certificate.ErrOlderFormat):
		c.TooOld++
	case errors.Is(err, certificate.ErrNewerFormat):
		c.TooNew++
	case !errors.Is(err, certificate.ErrVoidKeys): // Such a one may merely be old.
		c.Forged++
	}
}
