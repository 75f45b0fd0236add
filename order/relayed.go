package order

import (
	"crypto/rand"
	"encoding/base32"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// A payer who has no network can still pay: they show the signed order as a code, and
// the payee's till sends it. Such an order is marked Relayed, inside what is signed.

const (
	// relayedPay stands in a relayed order's content where KindPay would.
	relayedPay = byte(KindEndStanding) + 1
	// kindAt is where that byte lies.
	kindAt = len(label) + 16 + 2 + 4 + 16 + 8

	codePrefix = "ISLANDLINE"
)

// A code has only capitals and digits. A QR code packs those tightly, and they survive
// a scanner that types them, whatever its keyboard's layout and its Caps Lock.
var codeEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// ErrOtherSale means that an order is not the payment that a till asked for.
var ErrOtherSale = errors.New("the order does not pay this sale")

// ErrNoReference means that a till asked for a payment that an earlier one could pass for.
var ErrNoReference = errors.New(`a sale's memo must end with a reference of its own: "#" and eight random hexadecimal digits`)

// checkRelayed demands a deadline, since the payer cannot take a code back.
func (o *Order) checkRelayed() error {
	if o.Relayed && (o.Body.Kind() != KindPay || o.NotAfter == 0) {
		return fmt.Errorf("%w: only a payment with a deadline can be relayed", ErrMalformed)
	}
	return nil
}

// Code returns the signed order as text for a till to scan.
func (s *Signed) Code() string { return codePrefix + codeEncoding.EncodeToString(s.Bytes()) }

// IsCode reports whether text looks like a code, though it may be damaged.
func IsCode(text string) bool { return codePattern.MatchString(normalCode(text)) }

var codePattern = regexp.MustCompile(`^` + codePrefix + `[A-Z0-9]+$`)

func normalCode(text string) string { return strings.ToUpper(strings.TrimSpace(text)) }

// ParseCode reads what Code wrote, in either case. It takes only a relayed order, so
// that an honest till is never shown a balance.
func ParseCode(text string) (*Signed, error) {
	encoded, isCode := strings.CutPrefix(normalCode(text), codePrefix)
	data, err := codeEncoding.DecodeString(encoded)
	if !isCode || err != nil {
		return nil, fmt.Errorf("%w: this is not a payment's code", ErrMalformed)
	}
	signed, err := Parse(data)
	if err != nil {
		return nil, err
	}
	if !signed.Relayed {
		return nil, fmt.Errorf("%w: the order was not signed for a till to send", ErrMalformed)
	}
	return signed, nil
}

// A sale's memo ends with a reference that no other sale has. A code that has been paid
// gets its receipt again, so without one it would buy the same coffee every day.
var saleReference = regexp.MustCompile(`#[0-9a-f]{8}$`)

// NewSaleMemo returns the memo for one sale of an item, which may be empty.
func NewSaleMemo(item string) string {
	var reference [4]byte
	rand.Read(reference[:])
	return strings.TrimSpace(fmt.Sprintf("%s #%x", item, reference))
}

// CheckPays returns an error unless a receipt for the order would mean that the sale is
// paid. It would not if the money had first to cross from another region. Of the memos
// only the references must agree, since a buyer who types a short code has no more.
func (o *Order) CheckPays(sale Pay) error {
	pay, isPayment := o.Body.(Pay)
	reference := saleReference.FindString(sale.Memo)
	switch {
	case reference == "":
		return ErrNoReference
	case !isPayment || pay.To != sale.To:
		return fmt.Errorf("%w: it does not pay that account", ErrOtherSale)
	case pay.Amount != sale.Amount:
		return fmt.Errorf("%w: it is for another amount", ErrOtherSale)
	case !strings.HasSuffix(pay.Memo, reference):
		return fmt.Errorf("%w: it has another reference", ErrOtherSale)
	case o.Region != sale.To.Region:
		return fmt.Errorf("%w: the payer is in another region", ErrOtherSale)
	case o.Account == sale.To.Account:
		return fmt.Errorf("%w: the account pays itself", ErrOtherSale)
	}
	return nil
}
