package cli

import (
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/statement"
)

// statementFrom writes the statement of a region that gives one page, and declines to give the next.
func statementFrom(t *testing.T, format string, page client.HistoryPage) (text, address string, err error) {
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any = page
		if r.FormValue("after") == "1" {
			w.WriteHeader(http.StatusForbidden)
			answer = client.NewProblem(client.CodeForbidden, "revoked")
		} else if !strings.HasSuffix(r.URL.Path, "/history") {
			answer = client.Account{Address: filepath.Base(r.URL.Path), Seq: 1}
		}
		json.NewEncoder(w).Encode(answer)
	}))
	node.EnableHTTP2 = true
	node.StartTLS()
	defer node.Close()
	held := chartertest.New("statement", 1).Charter
	held.Authority = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: node.Certificate().Raw}))
	region, err := client.New(client.Config{Charter: held, Region: 1, Nodes: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer region.Close()
	var out, hints strings.Builder
	s := newSession(&office.Office{Options: office.Options{Timeout: time.Hour}, Ctx: t.Context(), Stderr: &hints, Charter: held}, &out)
	s.JSON = format == "json"
	member := &keyring.Actor{Client: region, Region: held.Region(1), AccountID: 1}
	err = statementCommand{Format: format}.write(s, member)
	return out.String(), s.keys.AddressOf(member), err
}

var pastedLine = client.Line{Seq: 1, Kind: client.KindReceived, Amount: 5, Balance: 5, Memo: "\u2068pasted\u2069"}

func TestAStatementThatFailsPrintsNothing(t *testing.T) {
	for _, format := range []string{"csv", "hledger", "camt.053", "json"} {
		text, _, err := statementFrom(t, format, client.HistoryPage{Lines: []client.Line{pastedLine}, More: true})
		if client.CodeOf(err) != client.CodeForbidden || text != "" {
			t.Errorf("%s: %v, and it printed:\n%s", format, err, text)
		}
	}
}

func TestAStatementNamesALineBeforeItTidiesTheMemo(t *testing.T) {
	text, address, err := statementFrom(t, "camt.053", client.HistoryPage{Lines: []client.Line{pastedLine}})
	if err != nil || !strings.Contains(text, pastedLine.Digest(address)) || strings.Contains(text, pastedLine.Memo) {
		t.Errorf("%v, and it printed:\n%s", err, text)
	}
}

func TestAPageOfAStatementIsAsLongAsTheLineAllows(t *testing.T) {
	for took, want := range map[time.Duration]int{0: client.MaxPage, 2 * time.Second: 500, 20 * time.Second: 50, time.Hour: statement.LeastPage} {
		if got := statement.NextPage(100, took, 40*time.Second); got != want {
			t.Errorf("after 100 lines in %v it asks for %d, want %d", took, got, want)
		}
	}
}

func TestUnwritingLeavesWhatAFileHadBefore(t *testing.T) {
	path := filepath.Join(t.TempDir(), "books")
	os.WriteFile(path, []byte("January"), 0o600)
	for _, part := range []string{"", "Febr"} {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			t.Fatal(err)
		}
		file.WriteString(part)
		unwrite(&checkedWriter{to: file}, int64(len(part)))
		file.Close()
		if left, _ := os.ReadFile(path); string(left) != "January" {
			t.Errorf("after %q it holds %q", part, left)
		}
	}
}

func TestAJournalBooksALineByItsPurpose(t *testing.T) {
	for purpose, account := range map[string]string{client.PurposeOwn: "equity:transfers:", client.PurposeLoad: "equity:transfers:", client.PurposeRefund: "expenses:", client.PurposePayment: "income:"} {
		line := client.Line{Seq: 1, Kind: client.KindCorrected, Amount: 5, Balance: 5, Meaning: client.Meaning{Purpose: purpose}}
		if text, _, err := statementFrom(t, "hledger", client.HistoryPage{Lines: []client.Line{line}}); err != nil || !strings.Contains(text, account) {
			t.Errorf("%s: %v, and it printed:\n%s", purpose, err, text)
		}
	}
}
