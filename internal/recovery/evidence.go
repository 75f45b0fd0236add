package recovery

import (
	"kestrelsound.coop/islandline/certificate"

	"kestrelsound.coop/islandline/charter"
)

// A peer's confirmation is only its word, and the peer may be captured. So each page comes
// with what this region itself signed: its exports, and its outcomes on the peer's.

// A page is one of a confirmation, with the slices that came with it.
type page struct {
	*certificate.Confirmation
	slices [][]byte
	proofs map[certificate.Entry]proof // nil until one is needed
}

// A proof is the signed word, of the region that a page is about, for one of its entries.
type proof struct {
	void     bool                    // the keys that signed it are
	payee    certificate.PurseNumber // zero unless its outcome says that the payee was a purse
	downtime uint64                  // of the history that wrote it, at that time
	made     charter.Time            // of the export, once a correction can say that
}

// proofOf looks for the proof of an entry, in the state that the page gives it.
func (p *page) proofOf(known *charter.Charter, entry certificate.Entry) (proof, bool) {
	if p.proofs == nil {
		p.readProofs(known)
	}
	entry.PayeeHome, entry.PayeeAnchor = charter.Address{}, charter.Anchor{}
	entry.Refunded = 0
	entry.Date, entry.Made = 0, 0
	found, proved := p.proofs[entry]
	if known.Level < charter.GateExportsCarryIDs {
		found.made = 0
	}
	return found, proved
}

func (p *page) readProofs(known *charter.Charter) {
	p.proofs = map[certificate.Entry]proof{}
	signed := certificate.Stream{Source: p.Peer, Destination: p.Region, Kind: certificate.Exports}
	if p.Outward {
		signed.Kind = certificate.Controls
	}
	var verifier certificate.Verifier
	var own, judged certificate.Slice
	for _, raw := range p.slices {
		header, _ := certificate.Peek(raw)
		if header.Checkpoint.Stream == signed {
			_ = verifier.Slice(known, raw, &own) // A bad one is left empty.
		}
		signer := proof{void: own.Checkpoint().Epoch < known.Region(p.Peer).FirstEpoch}
		switch {
		case header.Checkpoint.Stream == signed:
			for i := range own.Exports() {
				entry := entryAt(&own, i)
				signer.downtime = own.Checkpoint().Outages.DowntimeAt(entry.Index)
				signer.made = own.Exports()[i].Made
				p.proofs[entry] = signer
			}
		case len(own.Controls()) == 1 && certificate.Reopen(raw, &judged) == nil:
			signer.downtime = own.Checkpoint().Outages.DowntimeAt(own.Records().First)
			p.readOutcome(own.Controls()[0], &judged, signer)
		}
	}
}

// readOutcome needs no signature on the exports, since the outcome gives their root.
func (p *page) readOutcome(record certificate.Control, judged *certificate.Slice, signer proof) {
	outcome, is := record.(certificate.Outcome)
	if !is || outcome.Judged != judged.Checkpoint().Head {
		return
	}
	purses := map[charter.AccountID]certificate.PurseNumber{}
	for _, purse := range outcome.Purses {
		purses[purse.Account] = purse
	}
	for i := range judged.Exports() {
		entry := entryAt(judged, i)
		verdict, decided := outcome.VerdictOn(entry.Index)
		if verdict.Refused() {
			entry.State = certificate.Returned
		}
		if decided {
			signer.payee, signer.made = purses[entry.Payee], judged.Exports()[i].Made
			p.proofs[entry] = signer
		}
	}
}

func entryAt(s *certificate.Slice, i int) certificate.Entry {
	size := s.Records().First + uint64(i) + 1
	root, _ := s.RootAt(size)
	return certificate.EntryOf(certificate.Head{Size: size, Root: root}, &s.Exports()[i])
}
