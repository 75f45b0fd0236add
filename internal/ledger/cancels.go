package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// CancelsOf spans the requests, among some control records, to cancel any of one slice's exports.
// Those that have been acknowledged do not count: their cancels may await a lost volume.
// Rather than read more records than a slice holds, it returns them all if any of the exports is being cancelled.
func (v View) CancelsOf(destination charter.RegionID, exports, controls certificate.Interval) (cancels certificate.Interval) {
	if controls.Len() > certificate.MaxRecords {
		for e := range v.exports(destination, exports) {
			if e.State == Cancelling {
				return controls
			}
		}
		return certificate.Interval{}
	}
	next, acked := controls.First, v.indexes(ackedTable, destination, certificate.Exports)
	_ = v.stream(destination, certificate.Controls).Leaves(controls.First, controls.End, func(leaf []byte) bool {
		record, _ := certificate.ParseControl(leaf)
		if request, isRequest := record.(certificate.CancelRequest); isRequest && exports.Contains(request.Index) && !acked.Contains(request.Index) {
			if cancels.Empty() {
				cancels.First = next
			}
			cancels.End = next + 1
		}
		next++
		return true
	})
	return cancels
}
