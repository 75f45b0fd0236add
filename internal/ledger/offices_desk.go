package ledger

import (
	"iter"
	"math"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
	"kestrelsound.coop/islandline/order"
)

// The ledger keeps the registrars' cards and notes. The only rules that read any are [Ledger.restsOnReplacedSignature] and [Ledger.wasHandedOver].
const (
	cardTable     Table = 116 // slot
	noteTable     Table = 117 // the complement of its number, so that the newest is first
	lastNoteTable Table = 118 // account: its last drafted recovery; or account, a registrar's key: her last statement of it; or account, 0: its last freeze, thaw, or recovery while frozen
	// firstSignatureTable has, under a recovery's digest and a registrar's key, the number of the last note in which she drafted it, from level 3.
	firstSignatureTable Table = 119
)

// A Card is what the registrars have on file about an account.
type Card struct{ Number, Phone []byte }

func (card *Card) code(c *coder) {
	c.bytes(&card.Number)
	c.bytes(&card.Phone)
}

func (l *Ledger) fileCards(filed order.FileCards) Refusal {
	for _, card := range filed.Cards {
		if refusal := l.mayCareFor(card.Account); refusal != Accepted {
			return refusal
		}
	}
	for _, card := range filed.Cards {
		l.put(cardTable, key(uint64(l.Slot(card.Account))), &Card{[]byte(card.Number), []byte(card.Phone)})
	}
	return Accepted
}

// Card returns that of the account in a slot, which is blank if none was filed.
func (v View) Card(slot int) (card Card) {
	v.get(cardTable, key(uint64(slot)), &card)
	return card
}

// Cards yields those filed for some slots, each valid until the next. It copies none,
// since a search reads them all, and payments are slow while garbage is collected.
func (v View) Cards(from, count int) iter.Seq2[int, Card] {
	return func(yield func(int, Card) bool) {
		for row, value := range v.Scan(cardTable, key(uint64(from)), key(uint64(from+count))) {
			slot := 0
			for _, digit := range row[1:] {
				slot = slot<<8 | int(digit)
			}
			r := wire.NewReader(value)
			card := Card{r.Bytes(order.MaxMemoBytes), r.Bytes(order.MaxMemoBytes)}
			if err := r.Close(); err != nil {
				broken("a card is unreadable: %v", err)
			}
			if !yield(slot, card) {
				return
			}
		}
	}
}

// A Note is an [order.Note] that was accepted, or an act on an account. See [Note.What].
type Note struct {
	order.Note
	Number uint64 // its place among the treasury's orders, from 1
	Time   charter.Time
	By     charter.Key
	With   charter.Key // the second registrar of an act, if it had one
}

func (n *Note) code(c *coder) {
	number(c, &n.Errand)
	number(c, &n.Account)
	c.text(&n.Text)
	c.bytes(&n.Draft)
	number(c, &n.Number)
	number(c, &n.Time)
	c.fixed(n.By[:])
	if n.isAct() {
		c.fixed(n.With[:])
	}
}

// keepNote tells a member, in her own history, of each time that it is opened to a registrar.
func (l *Ledger) keepNote(signed *order.Signed, body order.Note) Refusal {
	if refusal := l.mayCareFor(body.Account); refusal != Accepted && body.Errand != order.Search {
		return refusal
	}
	if body.Withdraws() && l.Level() >= charter.GateLateWithdrawals && l.wasHandedOver(body.Account) {
		return Superseded
	}
	note := Note{Note: body, Number: l.summary.Official + 1, Time: l.now, By: l.EntitledSigners(signed)[0]}
	l.insert(noteTable, key(math.MaxUint64-note.Number), &note)
	switch body.Errand {
	case order.Statement:
		l.put(lastNoteTable, statementKey(body.Account, note.By), &note)
		l.note(body.Account, Inspected, &signed.Order, body.Text)
	case order.Recovery, order.Inheritance:
		l.put(lastNoteTable, key(uint64(body.Account)), &note)
		if draft, err := order.Parse(body.Draft); err == nil && draft.Seen.IsZero() { // Level 3 can read no Seen.
			l.putCount(firstSignatureTable, firstSignatureKey(draft.Digest(), note.By), note.Number)
		}
	}
	return Accepted
}

// wasHandedOver reports whether the hand-over that was last noted is the account's last recovery.
func (l *Ledger) wasHandedOver(account charter.AccountID) bool {
	last, _ := l.view.LastHandover(account)
	draft, err := order.Parse(last.Draft)
	return err == nil && !l.superseded(order.Recover{Account: account}, draft.Digest())
}

func firstSignatureKey(recovery order.ID, registrar charter.Key) []byte {
	return slices.Concat(recovery[:], registrar[:])
}

// restsOnReplacedSignature reports whether a recovery lacks its quorum without the registrars whose note of it
// another has replaced. Only her own note puts a signature at stake, so no lone registrar can void others' draft in a file.
func (l *Ledger) restsOnReplacedSignature(signed *order.Signed, account charter.AccountID) bool {
	last, found := l.view.LastHandover(account)
	if !found {
		return false
	}
	digest := signed.Digest()
	standing := slices.DeleteFunc(slices.Clone(l.inOffice().Registrars), func(registrar charter.Key) bool {
		number, noted := l.view.count(firstSignatureTable, firstSignatureKey(digest, registrar))
		return noted && number != last.Number
	})
	return signersAmong(signed, standing) < order.RecoveryQuorum
}

func statementKey(account charter.AccountID, registrar charter.Key) []byte {
	return slices.Concat(key(uint64(account)), registrar[:])
}

// Notes yields those numbered below some number, or all for zero, newest first.
func (v View) Notes(before uint64) iter.Seq[Note] {
	return rows[Note](v, noteTable, key(math.MaxUint64-(before-1)), nil)
}

// LastStatement returns the last note by which one registrar asked for an account's history.
func (v View) LastStatement(account charter.AccountID, registrar charter.Key) (note Note, found bool) {
	found = v.get(lastNoteTable, statementKey(account, registrar), &note)
	return note, found
}

// LastHandover returns an account's last note of a recovery or an inheritance.
func (v View) LastHandover(account charter.AccountID) (note Note, found bool) {
	found = v.get(lastNoteTable, key(uint64(account)), &note)
	return note, found
}
