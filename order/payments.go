package order

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// Pay pays an address, in this region or any other.
type Pay struct {
	To     charter.Address
	Amount charter.Amount
	// DeliverBy, unless zero, asks another region to refuse the payment if it
	// arrives later. A local payment arrives at once.
	DeliverBy charter.Time
	Memo      string
}

func (Pay) Kind() Kind { return KindPay }

func (p Pay) append(to []byte) []byte {
	to = appendNumber(appendAddress(to, p.To), p.Amount)
	return wire.AppendBytes(appendNumber(to, p.DeliverBy), p.Memo)
}

func readPay(r *wire.Reader) Body {
	return Pay{To: readAddress(r), Amount: readAmount(r), DeliverBy: readTime(r), Memo: readText(r)}
}

// Cancel asks an export's destination to refuse it.
type Cancel struct {
	Destination charter.RegionID
	Index       uint64
}

func (Cancel) Kind() Kind { return KindCancel }

func (c Cancel) append(to []byte) []byte {
	return appendNumber(appendRegion(to, c.Destination), c.Index)
}

func readCancel(r *wire.Reader) Body { return Cancel{Destination: readRegion(r), Index: r.Uint64()} }

// PayMany pays several local accounts: all of them, or none.
type PayMany struct{ Shares []Share }

// A Share is one payee's part of a PayMany.
type Share struct {
	To     charter.AccountID
	Amount charter.Amount
	Memo   string
}

func (PayMany) Kind() Kind { return KindPayMany }

func (p PayMany) append(to []byte) []byte {
	return appendList(to, p.Shares, func(to []byte, share Share) []byte {
		return wire.AppendBytes(appendNumber(appendAccount(to, share.To), share.Amount), share.Memo)
	})
}

func readPayMany(r *wire.Reader) Body {
	return PayMany{readList(r, func(r *wire.Reader) Share {
		return Share{To: readAccount(r), Amount: readAmount(r), Memo: readText(r)}
	})}
}

// Refund returns all or part of a payment that the account received.
type Refund struct {
	// Posting is the payment's number in the refunding account's history.
	Posting uint64
	Amount  charter.Amount
	Memo    string
	// Received, unless zero, is the time of that line. A rollback gives a lost line's number to another
	// payment, which is then not refunded. It needs level 3, is needed from level 4, and does not make this another order.
	Received charter.Time
}

// datedRefund stands for [KindRefund] in the bytes of a refund that says when its payment was received.
const datedRefund = byte(KindConfineKey) + 1

func (Refund) Kind() Kind { return KindRefund }

// Level returns the lowest level whose programs can read the refund.
func (f Refund) Level() charter.Level {
	if f.Received != 0 {
		return charter.Level3
	}
	return charter.Level1
}

// Undated returns a body without its [Refund.Received], which a retry may lack or add.
func Undated(body Body) Body {
	if refund, is := body.(Refund); is {
		refund.Received = 0
		return refund
	}
	return body
}

func isDatedRefund(body Body) bool {
	refund, is := body.(Refund)
	return is && refund.Received != 0
}

func (f Refund) append(to []byte) []byte {
	to = wire.AppendBytes(appendNumber(appendNumber(to, f.Posting), f.Amount), f.Memo)
	if f.Received != 0 {
		to = appendNumber(to, f.Received)
	}
	return to
}

func readDatedRefund(r *wire.Reader) Body {
	refund := readRefund(r).(Refund)
	if refund.Received = readTime(r); refund.Received == 0 {
		r.Fail("a refund with no time is of kind %d", KindRefund)
	}
	return refund
}

func readRefund(r *wire.Reader) Body {
	return Refund{Posting: r.Uint64(), Amount: readAmount(r), Memo: readText(r)}
}
