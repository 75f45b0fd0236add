package order

import "kestrelsound.coop/islandline/charter"

// Level returns the lowest level whose programs can read the order. A body that level 1
// may be unable to read says so by a method of the same name.
func (o *Order) Level() charter.Level {
	if !o.Seen.IsZero() {
		return charter.GateNamesWhatWasSeen
	}
	if body, ok := o.Body.(interface{ Level() charter.Level }); ok {
		return body.Level()
	}
	return charter.Level1
}
