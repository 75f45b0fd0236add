package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A captured region can export money that it never had. If that could fill this region's
// holdings to their bound, every other region's exports would be refused. So each peer
// has a share of the bound, cap or no cap. Among 40 regions it is 57 million million
// minor units, and no honest peer meets it unless this region holds half of that.
//
// Each generation has a fresh share, so the keys that replace stolen ones find room,
// though the forgeries stand until the trustees book them.

// sharesPerPeer leaves room for three such cures of every peer, less what is issued here.
const sharesPerPeer = 4

// The last quarter of a share is kept for small payments, since an honest peer's member may be
// passing on forged money. Each takes at most this part of what is left, so the room for a day's wage
// outlasts tens of millions of the largest. That is weeks of one account's budget, with its alarm raised.
const smallPart = 1 << 24

// fitsShare reports whether a peer's share has room for an export.
//
// A third region's purses may fill only half of it. Their money may be forged, and the
// peer that they are visiting must not be shut out for carrying it.
func (l *Ledger) fitsShare(from *peer, export *certificate.Export) bool {
	share, brought := l.share(), l.broughtBy(from)
	if home := export.Home.Region; home != 0 && home != l.summary.Region {
		return brought+export.Amount <= share/2
	}
	return l.fitsAnyPayment(from, export.Amount) || export.Amount <= (share-brought)/smallPart
}

func (l *Ledger) share() charter.Amount {
	return charter.MaxAmount / charter.Amount(sharesPerPeer*len(l.exchange.peers))
}

// fitsAnyPayment reports whether a sum stays out of the part that is kept for small payments.
func (l *Ledger) fitsAnyPayment(from *peer, sum charter.Amount) bool {
	return l.broughtBy(from)+sum <= l.share()-l.share()/4
}

// broughtBy returns how much of the holdings may have come from a peer. Trade that goes
// round three regions is all one way between any two, so a plain sum would grow for ever.
func (l *Ledger) broughtBy(p *peer) charter.Amount { return min(p.brought, l.summary.Holdings) }

// addHoldings counts an import from a peer, or with a negative amount a delivery to it.
func (l *Ledger) addHoldings(with *peer, amount charter.Amount) {
	with.brought = max(l.broughtBy(with)+amount, 0)
	l.summary.Holdings += amount
}
