package camt_test

import (
	"encoding/xml"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/connect/camt"
	"kestrelsound.coop/islandline/order"
)

// The command line's shops.txtar has a real reader take a statement.

func statementOf(closing charter.Amount, lines ...client.Line) camt.Statement {
	return camt.Statement{Currency: charter.Currency{Code: "KSD", Decimals: 2}, Address: "skerry-1-wsz7", Closing: closing, Lines: slices.Values(lines)}
}

func TestAnotherRegionsLongMemoAndAddressFitTheSchema(t *testing.T) {
	memo, address := strings.Repeat("ü", 10)+strings.Repeat("x", 200), strings.Repeat("a", 24)+"-4294967295-7kq2"
	var text strings.Builder
	if err := statementOf(5, client.Line{Amount: 5, Kind: client.KindImported, Memo: memo, Counterparty: address}).Write(&text); err != nil {
		t.Fatal(err)
	}
	var read struct {
		Parts   []string `xml:"BkToCstmrStmt>Stmt>Ntry>NtryDtls>TxDtls>RmtInf>Ustrd"`
		Account string   `xml:"BkToCstmrStmt>Stmt>Ntry>NtryDtls>TxDtls>RltdPties>DbtrAcct>Id>Othr>Id"`
	}
	if err := xml.Unmarshal([]byte(text.String()), &read); err != nil {
		t.Fatal(err)
	}
	if len(read.Parts) != 2 || len([]rune(read.Parts[0])) != 140 || strings.Join(read.Parts, "") != memo || read.Account != address[6:] {
		t.Errorf("it reads as %q", read)
	}
}

func TestAStatementThatWouldBeWrongIsNeverWhole(t *testing.T) {
	short, longCode := statementOf(10, client.Line{Amount: 5}), statementOf(0)
	longCode.Currency.Code = "SHELL"
	for _, statement := range []camt.Statement{short, longCode} {
		var text strings.Builder
		if err := statement.Write(&text); err == nil || strings.Contains(text.String(), "</Document>") {
			t.Errorf("%v, and it wrote:\n%s", err, &text)
		}
	}
}

type entry struct {
	Reference string `xml:"AcctSvcrRef"`
	Order     string `xml:"NtryDtls>TxDtls>Refs>InstrId"`
	EndToEnd  string `xml:"NtryDtls>TxDtls>Refs>EndToEndId"`
	Memo      string `xml:"AddtlNtryInf"`
}

func entriesOf(t *testing.T, statement camt.Statement) []entry {
	t.Helper()
	var text strings.Builder
	var read struct {
		Entries []entry `xml:"BkToCstmrStmt>Stmt>Ntry"`
	}
	if err := statement.Write(&text); err != nil {
		t.Fatal(err)
	}
	if err := xml.Unmarshal([]byte(text.String()), &read); err != nil {
		t.Fatal(err)
	}
	return read.Entries
}

func TestAnEntryHasItsWebhooksNameHoweverItIsShown(t *testing.T) {
	line := client.Line{Amount: 5, Memo: "as it came"}
	statement := statementOf(5, line)
	statement.Shown = func(line client.Line) client.Line { line.Memo = "tidied"; return line }
	if got := entriesOf(t, statement)[0]; got.Reference != line.Digest(statement.Address) || got.Memo != "tidied" {
		t.Errorf("the entry is %+v", got)
	}
}

func TestNoTwoEntriesShareAnEndToEndID(t *testing.T) {
	payroll, export := order.ID{1}, &client.ExportID{Source: 1, Destination: 2}
	entries := entriesOf(t, statementOf(-3, client.Line{Seq: 1, Amount: -1, Order: payroll}, client.Line{Seq: 2, Amount: -1, Order: payroll}, client.Line{Seq: 3, Amount: -1, Export: export}))
	entries = append(entries, entriesOf(t, statementOf(1, client.Line{Seq: 4, Amount: 1, Kind: client.KindReturned, Export: export}))...)
	corrected := client.Line{Seq: 5, Amount: 1, Kind: client.KindCorrected, Order: order.ID{2}}
	corrected.Corrects = client.Correction{Export: *export, Counterparty: "holm-1-abcd"}
	entries = append(entries, entriesOf(t, statementOf(1, corrected))...)
	for i, want := range []string{payroll.String(), entries[1].Reference, export.String(), entries[3].Reference, entries[4].Reference} {
		if entries[i].EndToEnd != want {
			t.Errorf("entry %d has %s, want %s", i, entries[i].EndToEnd, want)
		}
	}
}

func TestACurrencyThatAReaderWouldRefuseOrRoundIsKnown(t *testing.T) {
	for code, sound := range map[string]bool{"EUR": true, "KWD": true, "TZS": true, "IQD": true, "ZWG": true, "978": false, "KSD": false, "JPY": false, "XXX": false, "XTS": false, "XAU": false} {
		if err := camt.CheckCurrency(charter.Currency{Code: code, Decimals: 2}); (err == nil) != sound {
			t.Errorf("%s: %v", code, err)
		}
	}
}
