package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// CancelsOf spans the requests, among some control records, to cancel any of one slice's exports, and adds those exports
// to cancelled. Those that have been acknowledged do not count: their cancels may await a lost volume.
// Rather than read more records than a slice holds, it takes every export that is being cancelled, and spans all the control.
func (v View) CancelsOf(destination charter.RegionID, exports, controls certificate.Interval, cancelled *certificate.Intervals) (cancels certificate.Interval) {
	acked := v.indexes(ackedTable, destination, certificate.Exports)
	if controls.Len() > certificate.MaxRecords {
		for e := range v.exports(destination, exports) {
			if e.State == Cancelling && !acked.Contains(e.Index) {
				cancelled.Add(certificate.Interval{First: e.Index, End: e.Index + 1})
				cancels = controls
			}
		}
		return cancels
	}
	next := controls.First
	_ = v.stream(destination, certificate.Controls).Leaves(controls.First, controls.End, func(leaf []byte) bool {
		record, _ := certificate.ParseControl(leaf)
		if request, isRequest := record.(certificate.CancelRequest); isRequest && exports.Contains(request.Index) && !acked.Contains(request.Index) {
			cancelled.Add(certificate.Interval{First: request.Index, End: request.Index + 1})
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

// Undecided returns those of a source's exports that have neither arrived nor been refused ahead of their arrival.
func (v View) Undecided(source charter.RegionID, among *certificate.Intervals) (undecided certificate.Intervals) {
	received := v.Received(certificate.Stream{Source: source, Destination: v.Region(), Kind: certificate.Exports})
	for run := range among.All() {
		for absent := range received.Missing(run) {
			for refused := range v.refusals(source, absent) {
				undecided.Add(certificate.Interval{First: absent.First, End: refused.index})
				absent.First = refused.index + 1
			}
			undecided.Add(absent)
		}
	}
	return undecided
}
