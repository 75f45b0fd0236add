package scenario

import (
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"time"
	"unicode/utf16"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// spreadsheets has firms pay tables as people save them, and run others of which nothing may be paid, while nodes fail.
func spreadsheets(t *trial) {
	r := t.Regions()[0]
	v := t.crowd.Visit(r)
	var steps []func(*trial)
	hire := func(step func(*trial, *firm)) crowd.Member {
		member := v.Open(1, clerkFunds)[0]
		f := &firm{Member: member, desk: t.deskFor(member), sum: 100}
		steps = append(steps, func(t *trial) { step(t, f) })
		return member
	}
	for _, save := range waysToSave {
		hire(func(t *trial, f *firm) { t.payTable(f, save) })
	}
	payee := t.written(v.Town.Rich[0])
	endingIn := func(promised int, rows ...string) func(*trial, *firm) {
		return func(t *trial, f *firm) {
			for _, last := range rows {
				t.runFaultyTable(f, promised, last)
			}
		}
	}
	hire(endingIn(promise.Previews, "nobody,1.00,wages", t.written(v.Town.Closed)+",1.00,wages", payee+","+decimal(clerkFunds)+",wages"))
	hire(endingIn(promise.Memos, payee+",0.1251,wages"))
	hire(endingIn(promise.SavedFiles, payee+",1,250.00", payee+`,"1,250",wages`))
	limited := hire(endingIn(promise.Previews, payee+","+decimal(clerkFunds/2)+",wages"))
	v.Must(v.Sign(limited, order.SetLimit{Daily: clerkFunds / 2}))
	t.trade(40)
	t.repeatUnderFaults(r, 15*time.Second, 3, steps...)
	t.finish()
}

// waysToSave each turn plain rows into what some spreadsheet writes.
var waysToSave = []func(rows string) string{
	func(rows string) string {
		return "\ufeffWages for May,,\r\n,,\r\nAddress,Amount,Memo\r\n" + strings.ReplaceAll(rows, "\n", "\r\n,,\r\n")
	},
	func(rows string) string { return strings.ReplaceAll("address,amount,memo\n"+rows, ",", ";") },
	func(rows string) string {
		var text []byte
		for _, unit := range utf16.Encode([]rune("\ufeff" + rows)) {
			text = binary.LittleEndian.AppendUint16(text, unit)
		}
		return string(text)
	},
}

// A firm never pays one sum twice, so each of its rows is owed, though it may have paid that payee lately.
type firm struct {
	crowd.Member
	desk *rig.Desk
	sum  charter.Amount
}

const tableRows = 4

// drawTable makes sound rows, for any islands.
func (t *trial) drawTable(f *firm, promised int) (rows string, errands []*record.Errand) {
	for range tableRows {
		f.sum++
		payee, memo := t.anyPayee(), "Søren's "+t.drawJob()
		rows += fmt.Sprintf("%s,%s,%s\n", t.written(payee), decimal(f.sum), memo)
		errands = append(errands, t.newErrand(promised, f.Member, payee, f.sum, memo))
	}
	return rows, errands
}

// runTable runs a file under a name that only the firm's latest table has.
func (t *trial) runTable(f *firm, table, flag string) record.Command {
	file := t.NewFile("table")
	rig.Must(os.WriteFile(file, []byte(table), 0o600))
	args := []string{"payroll", file, "--run", fmt.Sprint("wages ", f.sum), "--account", t.written(f.Member), "--similar", "pay", flag}
	if flag == "--yes" {
		args = append(args, "--resume") // A fault may cut it short.
	}
	return runToAnAnswer(f.desk, args...)
}

// payTable previews one table and leaves it. It pays another, and then previews that.
func (t *trial) payTable(f *firm, save func(string) string) {
	previews := func(rows string, due int) {
		preview := t.runTable(f, save(rows), "--preview")
		t.Record.Expect(promise.Previews, strings.Contains(preview.Stdout, fmt.Sprintf("\n%d rows to pay", due)), "a preview, with %d rows due: %v", due, preview)
	}
	rows, errands := t.drawTable(f, promise.Previews)
	neverPaid(errands, "it was only previewed")
	previews(rows, tableRows)

	rows, errands = t.drawTable(f, promise.SavedFiles)
	paid := t.runTable(f, save(rows), "--yes")
	if t.Record.Expect(promise.SavedFiles, paid.Exit == record.ExitDone, "the table %q: %v", save(rows), paid) {
		for _, errand := range errands {
			errand.Paid = []string{paid.String()}
		}
		previews(rows, 0)
	}
}

// runFaultyTable demands that a last row stops the sound ones before it.
func (t *trial) runFaultyTable(f *firm, promised int, last string) {
	rows, errands := t.drawTable(f, promised)
	neverPaid(errands, "its file ends in "+last)
	run := t.runTable(f, rows+last, "--yes")
	t.Record.Expect(promised, run.Exit != record.ExitDone, "a table that ends in %s: %v", last, run)
}

func neverPaid(errands []*record.Errand, why string) {
	for _, errand := range errands {
		errand.NotPaid = []string{why}
	}
}
