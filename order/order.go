package order

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

const (
	anyLabel = "islandline order v"
	label    = anyLabel + "1\n"
)

var (
	// ErrMalformed is wrapped by every error about an order's form.
	ErrMalformed = wire.ErrMalformed
	// ErrNewer is the ErrMalformed that an upgrade may cure.
	ErrNewer = fmt.Errorf("%w: the order may be of a newer version", ErrMalformed)
	// ErrSignature means that a signature is not that of its key.
	ErrSignature = errors.New("the signature does not match the order")
	// ErrWrongNetwork means that an order was signed for another network.
	ErrWrongNetwork = errors.New("the order is for another network")
	// ErrWrongRegion means that an order must go to another region.
	ErrWrongRegion = errors.New("the order is for another region")
)

// An Order asks one region to do one thing, once.
type Order struct {
	Network charter.NetworkID
	Region  charter.RegionID
	// Account is who gives the order. Officers and trustees name the treasury.
	Account charter.AccountID
	ID      ID
	// NotAfter, unless zero, is the last time at which the order may be applied.
	NotAfter charter.Time
	// Era is the one that the region told with the time from which NotAfter was reckoned.
	Era Era
	// Relayed marks a payment that the payer hands to another to send. No answer to
	// these bytes gives the balance. It must have a NotAfter.
	Relayed bool
	// Seen, unless zero, is the version of the order's [Setting] that its signer saw. It needs level 4,
	// and does not make this another order.
	Seen Seen
	Body Body
	// Generation is the region's, in the signer's charter. A region restored from
	// a backup takes no order of an earlier one: it may have forgotten carrying it out.
	// No region takes one of a generation that it has not begun.
	Generation uint32
}

// Content returns the bytes to sign.
func (o *Order) Content() []byte { return o.appendContent(make([]byte, 0, 96)) }

func (o *Order) appendContent(to []byte) []byte {
	to = append(to, label...)
	to = append(to, o.Network[:]...)
	to = appendAddress(to, charter.Address{Region: o.Region, Account: o.Account})
	to = append(to, o.ID[:]...)
	to = binary.BigEndian.AppendUint64(to, uint64(o.Era)<<eraShift|uint64(o.NotAfter))
	if o.Relayed && o.Body.Kind() == KindPay {
		to = o.Body.append(append(to, relayedPay))
	} else {
		to = o.AppendTerms(to)
	}
	if o.Generation != 0 {
		to = binary.BigEndian.AppendUint32(to, o.Generation)
	}
	return to
}

// ParseContent reads what Content wrote, so that a signer can see what it says.
func ParseContent(content []byte) (Order, error) {
	r := wire.NewReader(content)
	switch given := string(r.Take(len(label))); {
	case !strings.HasPrefix(given, anyLabel):
		return Order{}, fmt.Errorf("%w: this is not an order", ErrMalformed)
	case given != label:
		return Order{}, ErrNewer
	}
	var o Order
	r.Fill(o.Network[:])
	o.Region, o.Account = charter.RegionID(r.Uint16()), readAccount(r)
	r.Fill(o.ID[:])
	deadline := r.Uint64()
	o.Era = Era(deadline >> eraShift)
	o.NotAfter = charter.Time(deadline % (1 << eraShift))
	hasKind := r.Len() > 0
	o.Relayed = hasKind && content[kindAt] == relayedPay
	if o.Relayed {
		r.Byte()
		o.Body = readPay(r)
	} else {
		o.readTerms(r, hasKind && content[kindAt] == namesSeen)
	}
	if hasKind && o.Body == nil {
		return Order{}, fmt.Errorf("%w (%v)", ErrNewer, r.Err())
	}
	if r.Len() > 0 {
		if o.Generation = r.Uint32(); o.Generation == 0 {
			r.Fail("generation zero is left out")
		}
	}
	if err := r.Close(); err != nil {
		return o, err
	}
	return o, cmp.Or(o.checkDeadline(), o.checkSeen(), o.checkRunLength())
}

// CheckFor returns an error unless the order is meant for this region.
func (o *Order) CheckFor(network charter.NetworkID, region charter.RegionID) error {
	switch {
	case o.Network != network:
		return ErrWrongNetwork
	case o.Region != region:
		return ErrWrongRegion
	}
	return nil
}
