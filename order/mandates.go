package order

import (
	"encoding/binary"
	"fmt"
	"strings"

	"golang.org/x/text/unicode/norm"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/plain"
	"kestrelsound.coop/islandline/internal/wire"
)

// GiveMandate lets a local payee collect up to Cap from the account, once in each period. It takes the
// place of the account's mandate for the same payee and name, if there is one. Package ledger has the rules.
type GiveMandate struct {
	Payee charter.AccountID
	Name  string // what it is for, such as "rent": see [MandateName]
	Cap   charter.Amount
	Every Interval
}

func (GiveMandate) Kind() Kind           { return KindGiveMandate }
func (GiveMandate) Level() charter.Level { return charter.GateMandates }

func (g GiveMandate) append(to []byte) []byte {
	return append(appendNumber(wire.AppendBytes(appendAccount(to, g.Payee), g.Name), g.Cap), byte(g.Every))
}

func readGiveMandate(r *wire.Reader) Body {
	return GiveMandate{Payee: readAccount(r), Name: readMandateName(r), Cap: readAmount(r), Every: readInterval(r)}
}

// EndMandate ends one of the account's mandates at once.
type EndMandate struct {
	Payee charter.AccountID
	Name  string
}

func (EndMandate) Kind() Kind           { return KindEndMandate }
func (EndMandate) Level() charter.Level { return charter.GateMandates }

func (e EndMandate) append(to []byte) []byte {
	return wire.AppendBytes(appendAccount(to, e.Payee), e.Name)
}

func readEndMandate(r *wire.Reader) Body {
	return EndMandate{Payee: readAccount(r), Name: readMandateName(r)}
}

// Collect takes one period's money under mandates of one name that were given to the account. Each row
// is taken or passed over by itself. The order names its period, so that one which is late takes nothing.
type Collect struct {
	Name   string
	Period Period
	Rows   []Charge
}

// A Charge is one payer's part of a Collect.
type Charge struct {
	From   charter.AccountID
	Amount charter.Amount
}

func (Collect) Kind() Kind           { return KindCollect }
func (Collect) Level() charter.Level { return charter.GateMandates }

// Memo returns that of the lines at both ends. The payee has no say in it, beyond the name that the payer signed.
func (c Collect) Memo() string { return c.Name + " " + c.Period.String() }

func (c Collect) append(to []byte) []byte {
	to = binary.BigEndian.AppendUint32(append(wire.AppendBytes(to, c.Name), byte(c.Period.Every)), c.Period.Number)
	return appendList(to, c.Rows, func(to []byte, row Charge) []byte { return appendNumber(appendAccount(to, row.From), row.Amount) })
}

func readCollect(r *wire.Reader) Body {
	return Collect{Name: readMandateName(r), Period: readPeriod(r), Rows: readList(r, func(r *wire.Reader) Charge {
		return Charge{From: readAccount(r), Amount: readAmount(r)}
	})}
}

// MaxMandateName bounds a mandate's name, in bytes.
const MaxMandateName = 40

// MandateName returns a name as clients sign it: in lower case and NFC, with single spaces between its words.
// The ledger compares names byte for byte, and payer and payee each type theirs. So a client looks for a mandate's own spelling first.
func MandateName(typed string) (string, error) {
	name := strings.ToLower(norm.NFC.String(strings.Join(strings.Fields(plain.Visible(typed)), " ")))
	if name == "" || len(name) > MaxMandateName {
		return "", fmt.Errorf("say what the mandate is for, such as rent, in 1 to %d bytes", MaxMandateName)
	}
	return name, CheckText("name", name)
}

func readMandateName(r *wire.Reader) string {
	name := readText(r)
	if name == "" || len(name) > MaxMandateName {
		r.Fail("a mandate's name has 1 to %d bytes", MaxMandateName)
	}
	return name
}
