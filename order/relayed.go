package order

import "fmt"

// A payer may hand a signed order to somebody else to send, such as the payee. Such an
// order is marked Relayed, inside what is signed, so that its bearer is not told the balance.

const (
	// relayedPay stands in a relayed order's content where KindPay would.
	relayedPay = byte(KindEndStanding) + 1
	// kindAt is where that byte lies.
	kindAt = eraAt + 8
)

// checkRelayed demands a deadline, since the payer cannot take the order back.
func (o *Order) checkRelayed() error {
	if o.Relayed && (o.Body.Kind() != KindPay || o.NotAfter == 0) {
		return fmt.Errorf("%w: only a payment with a deadline can be relayed", ErrMalformed)
	}
	return nil
}
