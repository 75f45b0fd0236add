package report

import (
	"bufio"
	_ "embed"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"html/template"
	"io"
	"path/filepath"
	"strconv"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/durable"
	"kestrelsound.coop/islandline/internal/sheet"
)

// PageFile has every report's plot and first rows. It runs no script and fetches nothing.
const PageFile = "report.html"

// ConsoleFile has the same, for the console to show.
const ConsoleFile = "report.json"

// shownRows lets the page show each day of a month, or each of 40 regions.
const shownRows = 40

//go:embed page.html
var layout string

// Write saves the page, and a CSV file for each report, in a directory. Only their owner may read them.
func (r *Report) Write(dir string) error {
	save := func(name string, write func(io.Writer) error) error {
		return durable.StreamFile(filepath.Join(dir, name), 0o600, write)
	}
	tables := r.tables()
	for _, t := range tables {
		if err := save(t.File+".csv", func(w io.Writer) error { return r.writeCSV(w, t) }); err != nil {
			return err
		}
	}
	shown := r.page(tables)
	if err := save(ConsoleFile, func(w io.Writer) error { return json.NewEncoder(w).Encode(shown) }); err != nil {
		return err
	}
	return save(PageFile, func(w io.Writer) error { return template.Must(template.New("page").Parse(layout)).Execute(w, shown) })
}

func (r *Report) writeCSV(w io.Writer, t table) error {
	buffer := bufio.NewWriter(w) // It keeps the first error for Flush.
	buffer.WriteString("\uFEFF") // Excel reads UTF-8 only after a byte order mark.
	out := csv.NewWriter(buffer)
	out.Write(t.Columns)
	cells := make([]string, len(t.Columns))
	for i := range t.Count {
		for column, value := range t.row(i) {
			switch value := value.(type) {
			case charter.Amount:
				cells[column] = r.Charter.Currency.Number(value)
			case text:
				cells[column] = sheet.TextCell(string(value))
			case string:
				cells[column] = value
			}
		}
		out.Write(cells)
	}
	out.Flush()
	return buffer.Flush()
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

func (r *Report) page(tables []table) page {
	p := page{Format: "islandline report 1", Region: r.regionName(r.Audit.Region), Period: r.Period()}
	for _, finding := range r.Audit.Findings {
		p.Warnings = append(p.Warnings, "The audit does not hold: "+finding.Text+".")
	}
	if r.Fenced {
		p.Warnings = append(p.Warnings, "These books were restored, and the trustees had not finished correcting them.")
	}
	for _, t := range tables {
		p.Sections = append(p.Sections, r.section(t))
	}
	return p
}

func (r *Report) section(t table) section {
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
				shown.Text, s.Head[column].IsAmount = r.number(amount), true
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

func (r *Report) number(amount charter.Amount) string {
	return grouped(r.Charter.Currency.Number(amount))
}

func (r *Report) money(amount charter.Amount) string {
	return r.number(amount) + " " + r.Charter.Currency.Code
}

// grouped puts commas between a number's thousands, as the console does.
func grouped(number string) string {
	whole, _, _ := strings.Cut(number, ".")
	for at := len(whole) - 3; at > 0 && number[at-1] != '-'; at -= 3 {
		number = number[:at] + "," + number[at:]
	}
	return number
}
