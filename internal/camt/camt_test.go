package camt_test

import (
	"encoding/xml"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/camt"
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
