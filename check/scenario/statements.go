package scenario

import (
	"encoding/csv"
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// statements has a merchant's bookkeeper take statements while he is paid, nodes fail, and her midnight passes.
func statements(t *trial) {
	const day = 24 * 60 * 60
	r := t.Regions()[0]
	merchant := t.crowd.Towns[r.ID].Rich[0]
	desk := t.deskFor(merchant)
	t.trade(100)
	midnight := time.Now().Add(5 * time.Second).Truncate(time.Second)
	offset := day/2 - int((midnight.Unix()+day/2)%day)
	desk, midnight = desk.InZone(offset), midnight.In(time.FixedZone("", offset))
	camt := []string{"statement", "--account", t.written(merchant), "--format", "camt.053"}

	seen := map[*record.Command]uint64{} // the last line that there was before each began
	t.repeatUnderFaults(r, 15*time.Second, 1, func(t *trial) {
		before := t.summaryOf(r, merchant).Seq
		taken := runToAnAnswer(desk, camt...)
		seen[&taken] = before
	})
	t.showMemos(merchant, desk)
	t.finish()

	accounts := t.Record.Ledgers[r.Ledger].Accounts
	lines := accounts[slices.IndexFunc(accounts, func(a *record.Account) bool { return a.Address == merchant.Address })].Lines
	books := bookkeeper{t, lines, map[uint64]string{}, map[string]bool{}}
	for taken, before := range seen {
		books.compare(*taken, 0, int(before), len(lines))
	}
	evening := slices.IndexFunc(lines, func(l client.Line) bool { return l.Time >= charter.TimeOf(midnight) })
	books.compare(runToAnAnswer(desk, append(camt, "--to", midnight.AddDate(0, 0, -1).Format(time.DateOnly))...), 0, evening, evening)
	books.compare(runToAnAnswer(desk, append(camt, "--from", midnight.Format(time.DateOnly))...), evening, len(lines), len(lines))
}

// A bookkeeper holds statements to an account's final history.
type bookkeeper struct {
	*trial
	lines  []client.Line
	nameOf map[uint64]string
	named  map[string]bool
}

type camtSum struct{ Amt, CdtDbtInd string }

func camtSumOf(amount charter.Amount) camtSum {
	if amount < 0 {
		return camtSum{decimal(-amount), "DBIT"}
	}
	return camtSum{decimal(amount), "CRDT"}
}

// compare demands that a statement begins after one line, and ends at a line between two bounds.
func (b bookkeeper) compare(taken record.Command, after, least, most int) {
	var statement struct {
		Balances []camtSum `xml:"BkToCstmrStmt>Stmt>Bal"`
		Entries  []struct {
			camtSum
			NtryRef     uint64
			AcctSvcrRef string
		} `xml:"BkToCstmrStmt>Stmt>Ntry"`
	}
	err := xml.Unmarshal([]byte(taken.Stdout), &statement)
	if !b.Record.Expect(promise.Statements, err == nil && taken.Exit == record.ExitDone, "no statement (%v): %v", err, taken) {
		return
	}
	var got, want []string
	last := least
	for _, e := range statement.Entries {
		got, last = append(got, fmt.Sprint(e.NtryRef, e.camtSum)), min(max(last, int(e.NtryRef)), most)
		if b.nameOf[e.NtryRef] == "" && !b.named[e.AcctSvcrRef] {
			b.nameOf[e.NtryRef], b.named[e.AcctSvcrRef] = e.AcctSvcrRef, true
		}
		b.Record.Expect(promise.Statements, e.AcctSvcrRef != "" && b.nameOf[e.NtryRef] == e.AcctSvcrRef, "line %d is named %q, and before %q", e.NtryRef, e.AcctSvcrRef, b.nameOf[e.NtryRef])
	}
	for _, l := range b.lines[after:last] {
		if l.Amount != 0 {
			want = append(want, fmt.Sprint(l.Seq, camtSumOf(l.Amount)))
		}
	}
	b.Record.Expect(promise.Statements, slices.Equal(got, want), "%v has the entries %v, and the history %v", taken.Args, got, want)
	balances := []camtSum{camtSumOf(b.lines[after].Balance - b.lines[after].Amount), camtSumOf(b.lines[last-1].Balance)}
	b.Record.Expect(promise.Statements, slices.Equal(statement.Balances, balances), "%v has the balances %v, and the history %v", taken.Args, statement.Balances, balances)
}

// showMemos pays a merchant with memos that a spreadsheet or a terminal would obey, and demands that each is shown as text.
func (t *trial) showMemos(merchant crowd.Member, desk *rig.Desk) {
	const mark = "SUM(A1)"
	starts := []string{"=", "+", "-", "@", " =", "\u202e"} // No order can hold a control character, but one can turn the line round.
	v := t.crowd.Visit(t.regionOf(merchant))
	for _, start := range starts {
		v.Must(v.Sign(v.Town.Rich[60], order.Pay{To: merchant.Address, Amount: 1, Memo: start + mark}))
	}
	t.stopTrade()
	table := runToAnAnswer(desk, "statement", "--account", t.written(merchant))
	rows, err := csv.NewReader(strings.NewReader(table.Stdout)).ReadAll()
	memos := slices.DeleteFunc(slices.Concat(rows...), func(cell string) bool { return !strings.Contains(cell, mark) })
	t.Record.Expect(promise.Memos, err == nil && len(memos) == len(starts), "a statement has only the memos %q (%v)", memos, err)
	for _, cell := range memos {
		t.Record.Expect(promise.Memos, !strings.ContainsAny(strings.TrimSpace(cell)[:1], "=+-@"), "a statement has the formula %q", cell)
	}
	screen := runToAnAnswer(desk, "history", "--limit", "1000", "--account", t.written(merchant))
	harmless := strings.Count(screen.Stdout, mark) == len(starts) && !strings.Contains(screen.Stdout, "\u202e")
	t.Record.Expect(promise.Memos, harmless, "history lacks a memo, or drives the terminal: %q", screen.String())
}
