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
}

// AppendLeaf implements [Control].
func (r RevocationReport) AppendLeaf(b []byte) []byte {
	return wire.AppendBytes(appendNumbers(b, revocationReportTag, uint64(r.Home)), r.Order)
}

func readRevocationReport(r *wire.Reader) RevocationReport {
	return RevocationReport{readAccount(r), bytes.Clone(r.Bytes(MaxLinkBytes))}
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
func (RevocationReport) Level() charter.Level { return charter.GatePursesReportHome }

// Level returns the lowest level whose programs can read the record.
func (RevocationDecline) Level() charter.Level { return charter.GatePursesReportHome }

// Level returns the lowest level whose programs can read the record.
func (KeylessReport) Level() charter.Level { return charter.GatePursesReportHome }

func (RevocationReport) control()  {}
func (RevocationDecline) control() {}
func (KeylessReport) control()     {}
