package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
	"kestrelsound.coop/islandline/order"
)

// A Meaning is what a line's money was for, beyond what its kind says. A plain payment's is zero.
// The line keeps it, so that it reads the same whichever other volumes a node holds.
type Meaning struct {
	Purpose certificate.Purpose // of the line's export
	Own     bool                // a purse pays its own home account
	Refunds uint64              // the line that an exported refund gives back

	// The payment that a refund or an adjustment is about: an export from Source, or else a local one of Order.
	Source charter.RegionID
	Index  uint64
	Order  order.ID
	Amount charter.Amount // zero on an adjustment
	// Later counts the later rows of the payment's order that paid its payee the same sum. Its Received line has that too.
	Later uint64
}

// MeaningOf returns that of the lines at both ends of an export, but for the line that it refunds.
func MeaningOf(e *certificate.Export, destination charter.RegionID) Meaning {
	m := Meaning{Purpose: e.Purpose}
	switch {
	case e.Purpose == certificate.Payment:
		m.Own = e.Home == charter.Address{Region: destination, Account: e.Payee}
	case e.Purpose == certificate.Refund:
		m.Source, m.Index, m.Amount = destination, e.Ref, e.RefAmount
	case e.Purpose == certificate.Adjustment && e.Case != nil && !e.Case.Payment.IsDebt():
		m.Source, m.Index = e.Case.Payment.Source, e.Case.Payment.Number
	}
	return m
}

// Meaning returns that of the payer's lines.
func (e *Export) Meaning() Meaning {
	m := MeaningOf(&e.Record, e.Destination)
	m.Refunds = e.Refunds
	return m
}

// MeaningOfRefund returns that of the line which gives a local payment back, given its payee's.
// It is zero if that line does not say which of its order's rows it is.
func MeaningOfRefund(received *Posting) Meaning {
	if !received.Explained {
		return Meaning{}
	}
	return Meaning{Order: received.Order, Amount: received.Amount, Later: received.Meaning().Later}
}

func (m *Meaning) code(c *coder) {
	number(c, &m.Purpose)
	c.flag(&m.Own)
	number(c, &m.Source)
	number(c, &m.Refunds, &m.Index, &m.Later)
	number(c, &m.Amount)
	if c.more(m.Order != order.ID{}) {
		c.fixed(m.Order[:])
	}
}

// Explain has a line keep its meaning.
func (p *Posting) Explain(m Meaning) {
	p.Explained, p.Note = true, ""
	if m != (Meaning{}) {
		p.Note = m.note()
	}
}

// note is apart from Explain, whose argument would otherwise go to the heap.
func (m Meaning) note() string { return string(encoded(&m)) }

// Meaning undoes Explain. The deep audit finds a note that cannot be read.
func (p *Posting) Meaning() Meaning {
	if p.Note == "" {
		return Meaning{}
	}
	var m Meaning
	m.code(&coder{in: wire.NewReader([]byte(p.Note))})
	return m
}

func (l *Ledger) explainsLines() bool { return l.Level() >= charter.GateStoredMeaning }

func (l *Ledger) postExplained(p Posting, m Meaning) {
	if l.explainsLines() {
		p.Explain(m)
	}
	l.post(p)
}

// equalRows counts the rows of an order that are yet to be paid, by payee and sum.
type equalRows map[order.Share]uint64

func (rows equalRows) add(to charter.AccountID, amount charter.Amount) {
	rows[order.Share{To: to, Amount: amount}]++
}

// take returns the meaning of the next such row's Received line.
func (rows equalRows) take(to charter.AccountID, amount charter.Amount) Meaning {
	row := order.Share{To: to, Amount: amount}
	rows[row]--
	return Meaning{Later: rows[row]}
}
