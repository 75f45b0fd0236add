package judge

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/client"
)

// reports demands that each is what the final histories give, when all are cut at one instant.
func (j *judge) reports() {
	for _, r := range j.Reports {
		b := j.books[r.Ledger]
		if b == nil || j.Abandoned != "" {
			continue
		}
		var fewest []string
		for i, end := range endsOf(r, b) {
			if faults := j.faultsOf(r, b, end); i == 0 || len(faults) < len(fewest) {
				fewest = faults
			}
			if len(fewest) == 0 {
				break
			}
		}
		j.demand(promise.Reports, len(fewest) == 0, "the report for %+v, from the backup of %.1fs, fits no instant. At best it has %d faults, such as %q",
			r.Period, r.Backup.Seconds(), len(fewest), fewest[:min(3, len(fewest))])
	}
}

// A cut has every line that is dated before sure, and none from beyond on. A backup may part the entries of one millisecond.
type cut struct{ sure, beyond charter.Time }

// endsOf returns where a report may end. It gives its backup's time only to the second.
func endsOf(r *record.Report, b *books) []cut {
	if r.Until != 0 {
		return []cut{{r.Until, r.Until}}
	}
	taken, _ := time.Parse(time.RFC3339, summaryOf(r)["Books copied"])
	// The zone's offset is written without its seconds.
	second := charter.TimeOf(taken.Add(-time.Duration(r.Offset%60) * time.Second))
	ends := []cut{{second, second}}
	for _, e := range b.events {
		if at := e.lines[0].Time; at >= second && at < second+1000 && !slices.Contains(ends, cut{at, at + 1}) {
			ends = append(ends, cut{at, at + 1})
		}
	}
	return ends
}

// linesBefore cuts a history after the last line that is dated before a time, and counts what is left.
func (a *account) linesBefore(at charter.Time) int {
	count := len(a.lines)
	for count > 0 && a.lines[count-1].Time >= at {
		count--
	}
	return count
}

// faultsOf lists how a report differs from the books, if they are cut there.
func (j *judge) faultsOf(r *record.Report, b *books, end cut) (faults []string) {
	want := func(held bool, format string, args ...any) {
		if !held {
			faults = append(faults, fmt.Sprintf(format, args...))
		}
	}
	var opening, closing charter.Amount
	listed := map[*account]bool{}
	for _, row := range rowsOf(r.Files["balances.csv"]) {
		address, _ := j.charter.ParseAddress(row["address"])
		a := b.accounts[address]
		if want(a != nil && !listed[a], "%v is no account, or is listed twice", row); a == nil {
			continue
		}
		listed[a] = true
		opening, closing = opening+amountOf(row["opening"]), closing+amountOf(row["closing"])
		var closings []charter.Amount
		for seq := a.linesBefore(end.sure); seq <= a.linesBefore(end.beyond); seq++ {
			closings = append(closings, a.balanceAt(seq))
		}
		first := a.balanceAt(a.linesBefore(r.From))
		want(amountOf(row["opening"]) == first && slices.Contains(closings, amountOf(row["closing"])), "%v went from %d to %d", row, first, closings)
		want(row["kind"] != "member" || row["name"] == asText(a.Summary.Name), "%v is named %s", row, a.Summary.Name)
	}

	least, most := flowsOf(b, r.From, end.sure), flowsOf(b, r.From, end.beyond)
	for _, a := range b.accounts {
		want(listed[a] || a.linesBefore(end.sure) == 0, "%s is missing", a.Summary.Address)
		want(r.Until != 0 || !shownBefore(a.lines[a.linesBefore(end.beyond):], r.Backup), "%s lacks a line from before the backup", a.Summary.Address)
	}
	for _, file := range []string{"region.csv", "treasury.csv", "trade.csv"} {
		for _, column := range flowColumns {
			var sum charter.Amount
			for _, row := range rowsOf(r.Files[file]) {
				sum += amountOf(row[column])
			}
			low, high := least[flow{file, column}], most[flow{file, column}]
			want(min(low, high) <= sum && sum <= max(low, high), "%s has %d %s, and the books %d", file, sum, column, low)
		}
	}

	balance := opening
	for _, day := range rowsOf(r.Files["region.csv"]) {
		want(amountOf(day["opening"]) == balance && amountOf(day["paid"]) == -amountOf(day["received"]), "%v follows a balance of %d", day, balance)
		for _, column := range flowColumns {
			balance += amountOf(day[column])
		}
		want(amountOf(day["closing"]) == balance, "%v adds up to %d", day, balance)
	}
	faults = slices.Concat(faults, j.faultsOfPostings(r, b, end), faultsOfTrial(r, closing))
	summary := summaryOf(r)
	want(summary["Deep audit"] == "holds" && amountOf(summary["Opening balances"]) == opening && amountOf(summary["Closing balances"]) == closing && balance == closing,
		"the accounts go from %d to %d, the days end at %d, and the summary is %v", opening, closing, balance, summary)
	return faults
}

// shownBefore reports whether a client had been told of any of some lines by a time.
func shownBefore(lines []*line, at record.Time) bool {
	return slices.ContainsFunc(lines, func(l *line) bool { return l.event.before < at })
}

// A flow is one column of one file.
type flow struct{ file, column string }

var flowColumns = []string{"issued", "received", "paid", "imported", "exported", "returned", "corrected"}

func flowsOf(b *books, from, until charter.Time) map[flow]charter.Amount {
	sums := map[flow]charter.Amount{}
	for _, a := range b.accounts {
		for _, l := range a.lines[a.linesBefore(from):a.linesBefore(max(from, until))] {
			column, abroad := l.Kind, l.Export != nil
			switch {
			case l.Kind == client.KindMovedIn, l.Kind == client.KindRefundReceived && abroad:
				column = "imported"
			case l.Kind == client.KindRefundReceived:
				column = "received"
			case l.Kind == client.KindRefundSent:
				column = "paid"
			}
			sums[flow{"region.csv", column}] += l.Amount
			if a.Address.Account == charter.Treasury {
				sums[flow{"treasury.csv", column}] += l.Amount
			}
			if abroad {
				sums[flow{"trade.csv", column}] += l.Amount
			}
		}
	}
	return sums
}

func summaryOf(r *record.Report) map[string]string {
	items := map[string]string{}
	for _, row := range rowsOf(r.Files["summary.csv"]) {
		items[row["item"]] = row["value"]
	}
	return items
}

// rowsOf gives each row's cells by their headings. A malformed table has no rows.
func rowsOf(text string) (rows []map[string]string) {
	table, _ := csv.NewReader(strings.NewReader(strings.TrimPrefix(text, "\ufeff"))).ReadAll()
	for i := 1; i < len(table); i++ {
		row := map[string]string{}
		for column, cell := range table[i] {
			row[table[0][column]] = cell
		}
		rows = append(rows, row)
	}
	return rows
}

// amountOf reads a sum with two decimals. Anything else is zero.
func amountOf(text string) charter.Amount {
	minor, _ := strconv.ParseInt(strings.Replace(text, ".", "", 1), 10, 64)
	return charter.Amount(minor)
}

// asText returns the cell that a spreadsheet shows as a name, and does not take for a formula.
func asText(name string) string {
	cells := strings.Split(name, ";") // Some spreadsheets part cells there.
	for i, cell := range cells {
		if strings.IndexAny(strings.TrimSpace(cell), "=+-@") == 0 {
			cells[i] = "'" + cell
		}
	}
	return strings.Join(cells, ";")
}
