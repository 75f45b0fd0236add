package report

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"html/template"
	"io"
	"path/filepath"
	"strconv"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// PageFile has every report's plot and first rows. It runs no script and fetches nothing.
const PageFile = "report.html"

// ConsoleFile has the same, for the console to show.
const ConsoleFile = "report.json"

// shownRows lets the page show each day of a month, or each of 40 regions.
const shownRows = 40

//go:embed page.html
var layout string

// A document is a region's reports, or the network's.
type document struct {
	amounts
	of, period string
	warnings   []string
	tables     []table
}

// A table is one report, as its file and the page both show it.
type table struct {
	File, Title, Note string
	Columns           []string
	Count             int
	// row returns cells that are each an Amount, a text or a string of our own.
	row  func(int) []any
	Plot *plot
}

// with gives a table rows that are at hand.
func (t table) with(rows [][]any) table {
	t.Count, t.row = len(rows), func(i int) []any { return rows[i] }
	return t
}

// A text is a member's own words.
type text string

// save makes a file that only its owner may read.
func save(dir, name string, write func(io.Writer) error) error {
	return durable.StreamFile(filepath.Join(dir, name), 0o600, write)
}

// write saves the page, and a CSV file for each table.
func (d document) write(dir string) error {
	for _, t := range d.tables {
		if err := save(dir, t.File+".csv", func(w io.Writer) error { return d.writeCSV(w, t) }); err != nil {
			return err
		}
	}
	shown := d.page()
	if err := save(dir, ConsoleFile, func(w io.Writer) error { return json.NewEncoder(w).Encode(shown) }); err != nil {
		return err
	}
	return save(dir, PageFile, func(w io.Writer) error { return template.Must(template.New("page").Parse(layout)).Execute(w, shown) })
}

func (d document) writeCSV(w io.Writer, t table) error {
	file := newCSV(w, d.Currency, t.Columns)
	for i := range t.Count {
		if err := file.add(t.row(i)...); err != nil {
			return err
		}
	}
	return file.flush()
}

// A page is every report's plot and first rows, ready to show. The console reads it as JSON.
type page struct {
	Format         string
	Region, Period string
	Warnings       []string
	Sections       []section
}

type section struct {
	Title, Note, File string
	Plot              *plot
	Head              []cell
	Rows              [][]cell
}

type cell struct {
	Text     string
	IsAmount bool
}

func (d document) page() page {
	p := page{Format: "islandline report 1", Region: d.of, Period: d.period, Warnings: d.warnings}
	for _, t := range d.tables {
		p.Sections = append(p.Sections, d.section(t))
	}
	return p
}

func (d document) section(t table) section {
	s := section{Title: t.Title, Note: t.Note, File: t.File + ".csv", Plot: t.Plot}
	if t.Count > shownRows {
		s.Note += fmt.Sprintf(" These are the first %d of %s rows.", shownRows, grouped(strconv.Itoa(t.Count)))
	}
	for _, name := range t.Columns {
		s.Head = append(s.Head, cell{Text: strings.ReplaceAll(name, "_", " ")})
	}
	for i := range min(t.Count, shownRows) {
		var cells []cell
		for column, value := range t.row(i) {
			shown := cell{Text: fmt.Sprint(value)}
			if amount, is := value.(charter.Amount); is {
				shown.Text, s.Head[column].IsAmount = d.number(amount), true
			}
			cells = append(cells, shown)
		}
		s.Rows = append(s.Rows, cells)
	}
	for _, cells := range s.Rows {
		for column := range cells {
			cells[column].IsAmount = s.Head[column].IsAmount
		}
	}
	return s
}

// amounts writes sums for people to read.
type amounts struct{ charter.Currency }

func (a amounts) number(amount charter.Amount) string { return grouped(a.Number(amount)) }
func (a amounts) money(amount charter.Amount) string  { return a.number(amount) + " " + a.Code }

// grouped puts commas between a number's thousands, as the console does.
func grouped(number string) string {
	whole, _, _ := strings.Cut(number, ".")
	for at := len(whole) - 3; at > 0 && number[at-1] != '-'; at -= 3 {
		number = number[:at] + "," + number[at:]
	}
	return number
}
