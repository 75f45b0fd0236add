package opening

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A history file, which release 0.3 writes and imports, is a heading, a [Secret], every line and order as they
// happened, and then every export by destination and index. A record is its tag, its numbers at their full
// width, and its text after a length of four bytes. All are big-endian.

// A Secret is the entropy with which the new ledger begins. It comes with the history so that all five nodes have the same.
type Secret [32]byte

// A Record is a *[Line], an *[Order] or an *[Export].
type Record interface {
	fields() (tag byte, numbers []any, text *string)
}

// A Line is one of an account's history.
type Line struct {
	Account         charter.AccountID
	Seq             uint64
	Time            charter.Time
	Kind            uint8
	Amount, Balance charter.Amount
	Counterparty    charter.Address
	Order           order.ID
	Index           uint64
	Memo            string
}

func (l *Line) fields() (byte, []any, *string) {
	return 'L', []any{&l.Account, &l.Seq, &l.Time, &l.Kind, &l.Amount, &l.Balance, &l.Counterparty, &l.Order, &l.Index}, &l.Memo
}

// An Order is one that was answered, as it was signed, with its receipt.
type Order struct {
	Time    charter.Time
	Refusal uint8
	Balance charter.Amount
	Number  uint64
	Signed  string
}

func (o *Order) fields() (byte, []any, *string) {
	return 'O', []any{&o.Time, &o.Refusal, &o.Balance, &o.Number}, &o.Signed
}

// An Export is a payment to another region, as its source knew it.
type Export struct {
	Destination     charter.RegionID
	Index           uint64
	Payer, Payee    charter.AccountID
	Amount          charter.Amount
	Purpose         certificate.Purpose
	Ref             uint64
	Order           order.ID
	Refunds         uint64
	Made, DeliverBy charter.Time
	Cancelled       bool // its payer had asked for it back, and had no answer

	Settled charter.Time // zero while it is pending
	Verdict certificate.Verdict
	Memo    string

	// Sale names the till's code that it pays, if it is sent again. No history file holds that.
	Sale uint64 `json:",omitzero"`
}

func (e *Export) fields() (byte, []any, *string) {
	return 'X', []any{
		&e.Destination, &e.Index, &e.Payer, &e.Payee, &e.Amount, &e.Purpose, &e.Ref, &e.Order, &e.Refunds,
		&e.Made, &e.DeliverBy, &e.Cancelled, &e.Settled, &e.Verdict,
	}, &e.Memo
}

// Append adds a record's bytes.
func Append(to []byte, r Record) []byte {
	tag, numbers, text := r.fields()
	to = append(to, tag)
	for _, number := range numbers {
		to, _ = binary.Append(to, binary.BigEndian, number) // Each has a fixed size.
	}
	return append(binary.BigEndian.AppendUint32(to, uint32(len(*text))), *text...)
}

// longestText is far beyond any order, and keeps a damaged length from taking all memory.
const longestText = 16 << 20

// Read returns the next record, or io.EOF after the last.
func Read(from *bufio.Reader) (Record, error) {
	tag, err := from.ReadByte()
	if err != nil {
		return nil, err
	}
	var r Record
	switch tag {
	case 'L':
		r = new(Line)
	case 'O':
		r = new(Order)
	case 'X':
		r = new(Export)
	default:
		return nil, errDamaged
	}
	_, numbers, text := r.fields()
	var length uint32
	for _, number := range append(numbers, &length) {
		if binary.Read(from, binary.BigEndian, number) != nil || length > longestText {
			return nil, errDamaged
		}
	}
	content := make([]byte, length)
	if _, err := io.ReadFull(from, content); err != nil {
		return nil, errDamaged
	}
	*text = string(content)
	return r, nil
}

var errDamaged = errors.New("a record is damaged or cut short")
