package certificate

import (
	"bytes"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A RevocationReport tells a purse's home that a key was revoked at the purse. It
// carries the member's own order, so that home need not rest on the reporter's word.
type RevocationReport struct {
	Home  charter.AccountID // at the destination
	Order []byte            // a signed revoke_key of at most [MaxLinkBytes]
	// Heard is one more than the rank of the last word of home's that the purse had followed. Below level 5 it is zero.
	Heard uint64
}

// AppendLeaf implements [Control].
func (r RevocationReport) AppendLeaf(b []byte) []byte {
	if r.Heard != 0 {
		return wire.AppendBytes(appendNumbers(b, rankedReportTag, uint64(r.Home), r.Heard), r.Order)
	}
	return wire.AppendBytes(appendNumbers(b, revocationReportTag, uint64(r.Home)), r.Order)
}

func readRevocationReport(r *wire.Reader, ranked bool) RevocationReport {
	report := RevocationReport{Home: readAccount(r)}
	if ranked {
		if report.Heard = r.Uvarint(); report.Heard == 0 {
			r.Fail("a ranked report with no rank")
		}
	}
	report.Order = bytes.Clone(r.Bytes(MaxLinkBytes))
	return report
}

// A RevocationDecline says that home will not obey a [RevocationReport].
type RevocationDecline struct {
	Home   charter.AccountID
	Report uint64 // its index
	Key    charter.Key
}

// AppendLeaf implements [Control].
func (d RevocationDecline) AppendLeaf(b []byte) []byte {
	return append(appendNumbers(b, revocationDeclineTag, uint64(d.Home), d.Report), d.Key[:]...)
}

func readRevocationDecline(r *wire.Reader) RevocationDecline {
	d := RevocationDecline{Home: readAccount(r), Report: readIndex(r)}
	r.Fill(d.Key[:])
	return d
}

// A KeylessReport tells a purse's home that its last word left the purse with no key.
type KeylessReport struct {
	Home   charter.AccountID // at the destination
	Anchor charter.Anchor
}

// AppendLeaf implements [Control].
func (k KeylessReport) AppendLeaf(b []byte) []byte {
	return append(appendNumbers(b, keylessReportTag, uint64(k.Home)), k.Anchor[:]...)
}

// Level returns the lowest level whose programs can read the record.
func (r RevocationReport) Level() charter.Level {
	if r.Heard != 0 {
		return charter.GateReportsSayWhatWasHeard
	}
	return charter.GatePursesReportHome
}

// Level returns the lowest level whose programs can read the record.
func (RevocationDecline) Level() charter.Level { return charter.GatePursesReportHome }

// Level returns the lowest level whose programs can read the record.
func (KeylessReport) Level() charter.Level { return charter.GatePursesReportHome }

func (RevocationReport) control()  {}
func (RevocationDecline) control() {}
func (KeylessReport) control()     {}
