package cargo

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// A Manifest says what a region has to send.
type Manifest struct {
	// Charter is the number of the charter that its parcels are now sealed under.
	Charter uint64 `json:"charter"`
	// Epoch is that of the keys which now sign them. A swap changes it under the same charter.
	Epoch uint32 `json:"epoch,omitempty"`
	// Unsettled is every record that its destination has not yet certified
	// receiving, control first.
	Unsettled []Span `json:"unsettled"`
	// Relayed is what the answering node holds for other regions, control first.
	// Only a leader keeps any for long.
	Relayed []Span `json:"relayed,omitempty"`
	// Sources has the present epoch of each other region, as far as the node has heard. Those of epoch 0 are left out.
	Sources []SourceEpoch `json:"sources,omitempty"`
}

// A SourceEpoch is that of the keys which now sign a region's parcels.
type SourceEpoch struct {
	Region charter.RegionID `json:"region"`
	Epoch  uint32           `json:"epoch"`
}

// IsRetired reports whether another region's parcel was signed by keys that its source has since changed.
func (m Manifest) IsRetired(parcel *Parcel) bool {
	return slices.ContainsFunc(m.Sources, func(source SourceEpoch) bool {
		return source.Region == parcel.Stream.Source && parcel.Epoch < source.Epoch
	})
}

// Wanted selects cargo to load. Its zero value selects every notice and all
// that is unsettled.
type Wanted struct {
	// To limits parcels to these destinations.
	To []charter.RegionID `json:"to,omitempty"`
	// Except leaves out records that the courier already has.
	Except []Span `json:"except,omitempty"`
}

// Of returns what is wanted of the unsettled spans, in their order.
func (w Wanted) Of(unsettled []Span) []Span {
	held := Spans{}
	held.Add(w.Except...)
	return slices.DeleteFunc(held.Lacking(unsettled), func(span Span) bool {
		return len(w.To) > 0 && !slices.Contains(w.To, span.Stream.Destination)
	})
}

// A Delivery counts what became of some cargo.
type Delivery struct {
	Bytes   uint64 `json:"bytes"`
	Parcels uint64 `json:"parcels" doc:"Sound parcels addressed to this region"`
	Notices uint64 `json:"notices" doc:"Sound amendments and statements"`

	// The records in those parcels.
	Credited   uint64 `json:"credited" doc:"Exports imported"`
	Refused    uint64 `json:"refused" doc:"Exports refused, which their source will refund"`
	Controls   uint64 `json:"controls" doc:"Control records applied"`
	Duplicates uint64 `json:"duplicates" doc:"Records that had arrived before, perhaps by an attempt of the same unload that got no answer"`
	Waiting    uint64 `json:"waiting" doc:"Exports held back by a cap on inflow"`

	// Pieces that were not taken in. Whatever they held, a later load supplies.
	Damaged      uint64 `json:"damaged" doc:"Stretches of bytes that were not sound frames"`
	Forged       uint64 `json:"forged" doc:"Pieces that nobody in this region's charter signed"`
	Misaddressed uint64 `json:"misaddressed" doc:"Parcels of another network, or that came back to their source"`
	Unopened     uint64 `json:"unopened" doc:"Parcels sealed to keys that no reachable node holds"`
	Halted       uint64 `json:"halted" doc:"Pieces of a halted stream, or for a fenced region"`
	Early        uint64 `json:"early" doc:"Pieces that can be taken once an amendment, a statement by their source's new keys, or the cargo before them has come"`
	TooNew       uint64 `json:"too_new" doc:"Pieces in a format newer than this version reads"`
	TooOld       uint64 `json:"too_old" doc:"Pieces in an older format, which this version does not read"`

	// Parcels offered to this region as a relay.
	Relayed   uint64 `json:"relayed" doc:"Parcels kept for another region"`
	OverQuota uint64 `json:"over_quota" doc:"Parcels that there was no room for, in the relay or on the disks"`

	// Unanswered is not among the Counts. On a link it is a receipt that has both a parcel and an early piece.
	Unanswered uint64 `json:"unanswered,omitempty" doc:"Those of the early pieces that were taken but for cancel requests whose exports lie in a volume out of reach. No other cargo waits for them"`
	// Uncopied is not among the Counts either.
	Uncopied uint64 `json:"uncopied,omitempty" doc:"Those of the early pieces that are exports, and wait until this region's backup follower is back"`
}

// Counts returns the address of every count, in the order of the fields.
func (d *Delivery) Counts() []*uint64 {
	return []*uint64{
		&d.Bytes, &d.Parcels, &d.Notices,
		&d.Credited, &d.Refused, &d.Controls, &d.Duplicates, &d.Waiting,
		&d.Damaged, &d.Forged, &d.Misaddressed, &d.Unopened, &d.Halted, &d.TooNew, &d.TooOld,
		&d.Relayed, &d.OverQuota, &d.Early,
	}
}

// Add counts another delivery in.
func (d *Delivery) Add(other Delivery) {
	d.Unanswered += other.Unanswered
	d.Uncopied += other.Uncopied
	mine := d.Counts()
	for i, count := range other.Counts() {
		*mine[i] += *count
	}
}

// Postponed returns the number of skipped pieces that may be taken if they come again.
// Those in a newer format are not among them: one stolen key can label such junk.
func (d Delivery) Postponed() uint64 {
	return d.Halted + d.Early + d.OverQuota
}

// Skipped returns the number of pieces that were neither taken in nor kept.
func (d Delivery) Skipped() uint64 {
	return d.Damaged + d.Forged + d.Misaddressed + d.Unopened + d.Halted + d.Early + d.TooNew + d.TooOld + d.OverQuota
}
