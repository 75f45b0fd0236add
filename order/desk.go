package order

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// FileCards replaces what the registrars have on file about some members. A registrar signs.
type FileCards struct{ Cards []Card }

// A Card has what a member can be found by, besides the account's name. Either text may be empty.
type Card struct {
	Account       charter.AccountID
	Number, Phone string
}

func (FileCards) Kind() Kind           { return KindFileCards }
func (FileCards) Level() charter.Level { return charter.Level2 }

func (f FileCards) append(to []byte) []byte {
	return appendList(to, f.Cards, func(to []byte, card Card) []byte {
		return wire.AppendBytes(wire.AppendBytes(appendAccount(to, card.Account), card.Number), card.Phone)
	})
}

func readFileCards(r *wire.Reader) Body {
	return FileCards{readList(r, func(r *wire.Reader) Card { return Card{readAccount(r), readText(r), readText(r)} })}
}

// A Note puts on record what a registrar is about to do. It moves nothing, and changes no key.
// Nodes answer a search, or show a registrar a member's history, only once it has been noted.
type Note struct {
	Errand  Errand
	Account charter.AccountID // unused in a search
	Text    string
	// Draft is, for a recovery or an inheritance, a [Recover] with one signature, for a second registrar to sign.
	Draft []byte
}

// Withdrawal returns the note that ends an account's hand-over. It takes the place of the one that waits, and has no draft of its own.
func Withdrawal(account charter.AccountID) Note { return Note{Errand: Recovery, Account: account} }

// Withdraws reports whether a note is a [Withdrawal].
func (n Note) Withdraws() bool { return n.Errand == Recovery && len(n.Draft) == 0 }

// An Errand is what a [Note] is for.
type Errand uint8

// The errands, each with the meaning of its note's text.
const (
	Search      Errand = iota // what is looked for
	Statement                 // the reason, which the member is shown
	Recovery                  // unused
	Inheritance               // the heir's name
)

var errands = [...]string{"search", "statement", "recovery", "inheritance"}

func (e Errand) String() string { return errands[e] }

// maxDraftBytes is twice a recovery with one signature.
const maxDraftBytes = 512

func (Note) Kind() Kind           { return KindNote }
func (Note) Level() charter.Level { return charter.Level2 }

func (n Note) append(to []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(appendAccount(append(to, byte(n.Errand)), n.Account), n.Text), n.Draft)
}

func readNote(r *wire.Reader) Body {
	note := Note{Errand: Errand(r.Byte()), Account: readAccount(r), Text: readText(r), Draft: r.Bytes(maxDraftBytes)}
	if int(note.Errand) >= len(errands) {
		r.Fail("this version knows no errand %d", uint8(note.Errand))
	}
	return note
}
