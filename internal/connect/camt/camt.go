// Package camt writes an account's statement as ISO 20022's camt.053.001.02, the version that most bookkeeping programs read.
package camt

import (
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/moov-io/iso4217"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// The schema's limits.
const (
	maxDecimals  = 5
	maxAccountID = 34
	maxText      = 140
)

// A Statement is a period of one account. Its times are written in their own zones.
type Statement struct {
	Currency         charter.Currency
	Address, Name    string
	From, To, Made   time.Time
	Opening, Closing charter.Amount
	Lines            iter.Seq[client.Line] // as the region gives them
	// Shown, if set, gives a line's counterparty and memo as people should read them.
	Shown func(client.Line) client.Line
	// BeforeLevel4, if set, tells the local payments whose EndToEndId is still their order's id, since books may have them by it.
	BeforeLevel4 func(client.Line) bool
}

// CheckCurrency says why a reader that goes by ISO 4217 would refuse a currency, or round its amounts.
func CheckCurrency(c charter.Currency) error {
	listed, found := iso4217.Lookup(c.Code)
	if !found || listed.Code != c.Code { // It also knows currencies by their numbers.
		return fmt.Errorf("%.9q is not a currency of ISO 4217", c.Code)
	}
	if int(listed.DecimalPlaces) < c.Decimals { // Metals, XXX and the like have none.
		return fmt.Errorf("a reader that goes by ISO 4217 may round %s to %d decimals, and the amounts have %d", c.Code, listed.DecimalPlaces, c.Decimals)
	}
	return nil
}

// Write writes the lines as they come. Unless they lead from the opening balance to the closing
// one, it fails, and what it wrote must be thrown away: some readers mend an unfinished document.
func (s Statement) Write(w io.Writer) error {
	if len(s.Currency.Code) != 3 || s.Currency.Decimals > maxDecimals {
		return fmt.Errorf("camt.053 needs a currency of three letters and at most %d decimals, and %s has %d", maxDecimals, s.Currency.Code, s.Currency.Decimals)
	}
	digest := sha256.Sum256(fmt.Append(nil, s.Address, s.From.Unix(), s.To.Unix(), s.Closing))
	id, made := fmt.Sprintf("%x", digest[:16]), s.Made.Format(time.RFC3339)
	io.WriteString(w, xml.Header)
	out := xml.NewEncoder(w)
	out.Indent("", "  ")
	return out.Encode(document{MessageID: id, Made: made, Statement: statement{
		ID: id, Made: made, From: s.From.Format(time.RFC3339), To: s.To.Format(time.RFC3339),
		Account:  account{ID: accountID(s.Address), Currency: s.Currency.Code, Owner: partyNamed(s.Name)},
		Balances: []balance{{"OPBD", s.sum(s.Opening), s.From.Format(time.DateOnly)}, {"CLBD", s.sum(s.Closing), s.To.Format(time.DateOnly)}},
		Entries:  entries{s},
	}})
}

// The fields below are in the order that the schema demands.

type document struct {
	XMLName   xml.Name  `xml:"urn:iso:std:iso:20022:tech:xsd:camt.053.001.02 Document"`
	MessageID string    `xml:"BkToCstmrStmt>GrpHdr>MsgId"`
	Made      string    `xml:"BkToCstmrStmt>GrpHdr>CreDtTm"`
	Statement statement `xml:"BkToCstmrStmt>Stmt"`
}

type statement struct {
	ID       string    `xml:"Id"`
	Made     string    `xml:"CreDtTm"`
	From     string    `xml:"FrToDt>FrDtTm"`
	To       string    `xml:"FrToDt>ToDtTm"`
	Account  account   `xml:"Acct"`
	Balances []balance `xml:"Bal"`
	Entries  entries   `xml:"Ntry"`
}

type account struct {
	ID       string `xml:"Id>Othr>Id"`
	Currency string `xml:"Ccy,omitempty"`
	Owner    *party `xml:"Ownr"`
}

type party struct {
	Name string `xml:"Nm"`
}

type balance struct {
	Type string `xml:"Tp>CdOrPrtry>Cd"`
	sum
	Date string `xml:"Dt>Dt"`
}

type sum struct {
	Amount    amount `xml:"Amt"`
	Direction string `xml:"CdtDbtInd"`
}

type amount struct {
	Currency string `xml:"Ccy,attr"`
	Number   string `xml:",chardata"`
}

type entry struct {
	Line uint64 `xml:"NtryRef"`
	sum
	Status    string      `xml:"Sts"`
	Booked    string      `xml:"BookgDt>Dt"`
	Valued    string      `xml:"ValDt>Dt"`
	Reference string      `xml:"AcctSvcrRef"`
	Kind      string      `xml:"BkTxCd>Prtry>Cd"`
	Details   transaction `xml:"NtryDtls>TxDtls"`
	Memo      string      `xml:"AddtlNtryInf,omitempty"` // again, for readers that skip the details
}

type transaction struct {
	Reference       string   `xml:"Refs>AcctSvcrRef"`
	Order           string   `xml:"Refs>InstrId,omitempty"`
	EndToEnd        string   `xml:"Refs>EndToEndId"`
	Debtor          *party   `xml:"RltdPties>Dbtr"`
	DebtorAccount   *account `xml:"RltdPties>DbtrAcct"`
	Creditor        *party   `xml:"RltdPties>Cdtr"`
	CreditorAccount *account `xml:"RltdPties>CdtrAcct"`
	Memo            *memo    `xml:"RmtInf"`
}

type memo struct {
	Parts []string `xml:"Ustrd"`
}

type entries struct{ of Statement }

func (e entries) MarshalXML(out *xml.Encoder, start xml.StartElement) error {
	s, reached := e.of, e.of.Opening
	taken := map[string]int{}
	for line := range s.Lines {
		if line.Amount == 0 {
			continue
		}
		reached += line.Amount
		if err := out.EncodeElement(s.entry(line, taken), start); err != nil {
			return err
		}
	}
	if reached != s.Closing {
		return fmt.Errorf("the lines lead to %s, and the closing balance is %s", s.Currency.Format(reached), s.Currency.Format(s.Closing))
	}
	return nil
}

func (s Statement) entry(line client.Line, taken map[string]int) entry {
	made := min(line.Time, charter.TimeOf(s.To)) // A line may bear the time of a false future.
	date, reference := made.UTC().In(s.From.Location()).Format(time.DateOnly), line.Digest(s.Address)
	details := transaction{Reference: reference}
	if isLocalPayment(line) && (s.BeforeLevel4 == nil || !s.BeforeLevel4(line)) {
		details.Order, details.EndToEnd = line.Order.String(), s.nameOf(line, taken)
	} else {
		details.EndToEnd = endToEnd(line, reference, taken)
	}
	if s.Shown != nil {
		line = s.Shown(line)
	}
	if line.Counterparty != "" {
		other, name := &account{ID: accountID(line.Counterparty)}, line.Name
		if name == "" {
			name = line.Counterparty // Many programs show only the name.
		}
		if line.Amount > 0 {
			details.Debtor, details.DebtorAccount = partyNamed(name), other
		} else {
			details.Creditor, details.CreditorAccount = partyNamed(name), other
		}
	}
	if line.Memo != "" {
		details.Memo = &memo{}
		for part := range slices.Chunk([]rune(line.Memo), maxText) {
			details.Memo.Parts = append(details.Memo.Parts, string(part))
		}
	}
	return entry{line.Seq, s.sum(line.Amount), "BOOK", date, date, reference, line.Kind, details, line.Memo}
}

func isLocalPayment(line client.Line) bool {
	return line.Export == nil && slices.Contains([]string{client.KindPaid, client.KindCollected, client.KindReceived, client.KindRefundSent, client.KindRefundReceived}, line.Kind)
}

// nameOf is what both parties' statements have for a local payment, and no other has, though payers choose their orders' ids.
// An order's rows bear one time, so a statement has all those that it must count.
func (s Statement) nameOf(line client.Line, taken map[string]int) string {
	payer, payee := line.Counterparty, s.Address
	if line.Amount < 0 {
		payer, payee = payee, payer
	}
	row := fmt.Sprintf("%s %s %s %d %d", payer, payee, line.Order, line.Time, max(line.Amount, -line.Amount))
	taken[row]++
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %d", row, taken[row]))
	return fmt.Sprintf("%x", digest[:16])
}

// endToEnd is what both parties' statements have for any other line. Some readers skip an entry that repeats one,
// so a payroll's later rows have their own references, as has what undoes an export of perhaps an earlier statement.
func endToEnd(line client.Line, reference string, taken map[string]int) string {
	var id string
	switch {
	case line.Export != nil:
		id = line.Export.String()
	case line.Order != order.ID{}:
		id = line.Order.String()
	default:
		return "NOTPROVIDED"
	}
	if taken[id] > 0 || line.Kind == client.KindReturned || line.Corrects.Counterparty != "" {
		return reference
	}
	taken[id]++
	return id
}

func (s Statement) sum(signed charter.Amount) sum {
	if signed < 0 {
		return sum{amount{s.Currency.Code, s.Currency.Number(-signed)}, "DBIT"}
	}
	return sum{amount{s.Currency.Code, s.Currency.Number(signed)}, "CRDT"}
}

// accountID keeps the end of an address that is too long, since its check characters cover the region's whole name.
func accountID(address string) string { return address[max(0, len(address)-maxAccountID):] }

func partyNamed(name string) *party {
	if name == "" {
		return nil
	}
	return &party{name}
}
