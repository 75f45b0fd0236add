// Package outbox signs and sends an office's orders, so that none is lost or given twice.
//
// The outbox is a directory of signed orders whose answer nobody has been told. Each
// is saved before it is sent, is locked by the command that is sending it, and stays
// until that command has printed what became of it.
//
// A resend takes the oldest order first, but of those about one limit, allowance or freeze, the newest. Such
// an order that was saved below level 4 is called off, unless it is a revocation or a freeze. An order
// expires at the end of the next hour unless its command says otherwise, and a revocation never does.
package outbox

import (
	"slices"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/order"
)

// An Outbox sends one command's orders.
type Outbox struct {
	*office.Office
	keys     *keyring.Keyring
	describe *describe.Describer

	// draftedAt is set by DraftingTime.
	draftedAt client.Readiness
	// unreported are the orders that were applied, and that the command has yet to tell of.
	unreported []savedOrder
	// refused are the orders whose refusal is printed only as the command ends.
	refused []savedOrder
}

// NewOutbox reads nothing yet.
func NewOutbox(o *office.Office, keys *keyring.Keyring) *Outbox {
	return &Outbox{Office: o, keys: keys, describe: describe.NewDescriber(o)}
}

// Unreported returns the id of the first order that was applied and has not been told of, if there is one.
func (b *Outbox) Unreported() (id order.ID, found bool) {
	if len(b.unreported) == 0 {
		return id, false
	}
	return b.unreported[0].order.ID, true
}

// ForgetReported is for when the command has printed what became of the orders that were applied so far.
func (b *Outbox) ForgetReported() {
	for _, saved := range b.unreported {
		_ = saved.Discard() // One that stays is only sent again, and gets the same answer.
	}
	b.unreported = nil
}

// ForgetRefused is for when the command has printed its failure.
func (b *Outbox) ForgetRefused() {
	for _, saved := range b.refused {
		_ = saved.Discard() // One that stays is only refused again.
	}
	b.refused = nil
}

// Release unlocks the orders that have not been told of, and leaves them for the next command.
func (b *Outbox) Release() {
	for _, saved := range slices.Concat(b.unreported, b.refused) {
		saved.Close()
	}
	b.unreported, b.refused = nil, nil
}
