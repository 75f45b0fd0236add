package ledger

import (
	"bytes"
	"cmp"
	"fmt"

	"kestrelsound.coop/islandline/certificate"
)

// Couriers stop carrying whatever a statement acknowledges. So slices alone would
// never show up a region that was rolled back and has reused only old indexes,
// or has forgotten only what it received. Statements must, and they go everywhere.

// takeStatement learns what a peer has received, and need not be sent again.
// Earlier is the statement of the peer's that was held until now, if any.
func (l *Ledger) takeStatement(from *peer, statement *certificate.Statement, raw, earlier []byte) error {
	pair := statement.Pair(l.summary.Region)
	if pair == nil || pair.Generation != from.Generation {
		return nil
	}
	// The statement is now held, and will not be taken again when a fence comes down.
	for _, rotation := range pair.Rotations {
		if rotation.Epoch <= statement.Epoch { // No keys speak for their successors.
			from.limitOlderKeys(rotation.Epoch, rotation.Exports, rotation.Controls)
		}
	}
	l.keepVouched(from, pair)
	if l.summary.Fence.Up {
		return nil
	}
	exports := l.streamTo(from, certificate.Exports)
	if err := l.compareStatements(from, statement, raw, earlier); err != nil {
		return err
	}
	err := cmp.Or(l.takeAcknowledgement(from, pair, certificate.Exports, raw), l.takeAcknowledgement(from, pair, certificate.Controls, raw))
	if pair.Halted && !from.Halted() {
		return l.halt(from, exports, "its destination has found a fork, and holds the evidence", raw)
	}
	return err
}

// takeAcknowledgement believes it only if it is of this region's own history. What is shelved
// has been acknowledged before, so an acknowledgement that ends there says nothing.
func (l *Ledger) takeAcknowledgement(by *peer, pair *certificate.Pair, kind certificate.Kind, raw []byte) error {
	received, mark := pair.Received(kind)
	var why string
	switch size := received.Last().End; {
	case size > by.sizes[kind]:
		why = fmt.Sprintf("its destination has received record %d, and this region has written only %d", size-1, by.sizes[kind])
	case size > max(by.floor(), by.shelved[kind]) && mark != certificate.Mark(l.view.stream(by.Region, kind).root(size)):
		why = fmt.Sprintf("its destination has received another history of the first %d records", size)
	default:
		for in := range received.All() {
			l.acknowledge(by, kind, in)
		}
		return nil
	}
	return l.halt(by, l.streamTo(by, kind), why, raw)
}

// takeOwnStatement halts all exports if this region signed a statement that it
// does not remember. Its next is numbered above that one, so that peers heed it.
func (l *Ledger) takeOwnStatement(statement *certificate.Statement, raw []byte) (err error) {
	leftBehind := statement.Number <= certificate.Floor(l.home().Generation)
	if leftBehind || l.summary.Fence.Up || statement.Number < l.summary.LastStatement {
		return nil
	}
	if made, found := l.view.lastMade(); found && bytes.Equal(made.Text(), statement.Text()) {
		return nil
	}
	l.summary.LastStatement = statement.Number
	l.summary.Unstated = true // It outranks any statement that has told of an earlier halt.
	why := fmt.Sprintf("this region has forgotten signing its statement %d", statement.Number)
	for _, to := range l.exchange.peers {
		err = l.halt(to, l.streamTo(to, certificate.Exports), why, raw)
	}
	return err
}

func (l *Ledger) streamTo(to *peer, kind certificate.Kind) certificate.Stream {
	return certificate.Stream{Source: l.summary.Region, Destination: to.Region, Kind: kind}
}
