package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"kestrelsound.coop/islandline/internal/plain"
)

// A Column is known in a header by its name, or by one of its other words.
type Column struct {
	Name     string
	Words    []string
	IsAmount bool
	// Aliases are other whole headings that are believed of a column of amounts.
	Aliases []string
	// Headed is set if the column is read only from a file whose header names it.
	Headed bool
	// IsCode is set if its cells are numbers or addresses, which no apostrophe begins.
	IsCode bool
	// Outranks is set if its word decides wherever it stands in a heading, as in "phone number".
	Outranks bool
}

// Amounts returns the table of address, amount and memo.
func Amounts(isAddress func(cell string) bool) Table {
	return Table{Required: 2, Names: isAddress, Columns: []Column{
		{Name: "address", Words: []string{"account", "payee", "recipient"}, IsCode: true},
		{Name: "amount", Words: []string{"sum", "pay", "wage", "wages", "salary", "correction"}, IsAmount: true},
		{Name: "memo", Words: []string{"note", "notes", "description", "reference", "comment", "reason", "details"}},
	}}
}

func (t Table) describe() string {
	var names []string
	for _, column := range t.Columns {
		if !column.Headed {
			names = append(names, column.Name)
		}
	}
	return strings.Join(names[:t.Required], ", ") + " and an optional " + strings.Join(names[t.Required:], ", ")
}

// namePattern is an address, a key or a key's file, however mistyped.
const namePattern = `\pL[\pL\d]*\p{Pd}\w+\p{Pd}\w{3,5}|[[:xdigit:]]{16,}|\S+\.pub`

var (
	someName  = regexp.MustCompile(namePattern)
	wholeName = regexp.MustCompile(`^(` + namePattern + `)$`)
)

// layout returns the first record that is no title or header, the header if there is one, and the place of each column in the rest.
// A record that may be somebody's row, however damaged, is never taken for a title.
func (t Table) layout(records []Row) (first int, header Row, places []int, err error) {
	named := slices.IndexFunc(records, t.mayNameSomebody)
	if named < 0 {
		named = min(1, len(records))
	}
	for at, record := range slices.Backward(records[:named]) {
		if t.isHeader(record) {
			places, err = t.placesByHeader(record, records[at+1:])
			return at + 1, record, places, err
		}
	}
	for first < named && t.isTitle(records[first]) {
		first++
	}
	places = t.placesByOrder(records[first:])
	return first, Row{}, places, t.checkNoOtherHeading(records[:named], places)
}

// compound is what a title or a heading joins with hyphens, as in "End-of-year" and "Wages-2031-May".
var compound = regexp.MustCompile(`(?i)\pL+(\p{Pd}\pL{2,}){2,}\b|\pL+\p{Pd}(\pL{3,}\p{Pd}20\d\d|20\d\d\p{Pd}(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\pL*)\b`)

func (t Table) mayNameSomebody(record Row) bool {
	return slices.ContainsFunc(record.Cells, func(cell string) bool {
		if !someName.MatchString(cell) {
			return t.Names(cell)
		}
		isProse := t.isTitle(record) && !strings.Contains(cell, ".pub") && !someName.MatchString(compound.ReplaceAllString(cell, " "))
		return !isProse || t.Names(cell) || slices.ContainsFunc(someName.FindAllString(cell, -1), t.Names)
	})
}

func wordsOf(heading string) []string {
	return strings.FieldsFunc(plain.Words(heading), func(r rune) bool { return !unicode.IsLetter(r) })
}

func (c Column) isCalled(word string) bool { return c.Name == word || slices.Contains(c.Words, word) }

// headed returns the column that a heading names, or -1. Its last known word decides, as in "member's key".
func (t Table) headed(heading string) int {
	column := -1
	for _, word := range wordsOf(heading) {
		if at := slices.IndexFunc(t.Columns, func(c Column) bool { return c.isCalled(word) }); at >= 0 {
			if column = at; t.Columns[at].Outranks {
				break
			}
		}
	}
	return column
}

// isHeader reports whether a record names every required column. Beside the heading of the amounts, a title's words will do.
func (t Table) isHeader(record Row) bool {
	names := func(column int) bool {
		return slices.ContainsFunc(record.Cells, func(cell string) bool { return t.headed(cell) == column })
	}
	if t.amountColumn() >= 0 {
		return slices.ContainsFunc(record.Cells, t.headsAmounts) && (names(0) || t.AmountHeading != "" || t.isTitle(record))
	}
	for i := range t.Required {
		if !names(i) {
			return false
		}
	}
	return true
}

// isTitle is for a record that names nobody. It takes a header in unknown words for a title too.
func (t Table) isTitle(record Row) bool {
	at := slices.IndexFunc(record.Cells, filled)
	lead, rest := record.Cells[at], strings.Join(record.Cells[at+1:], "")
	if t.Required > 1 {
		return strings.ContainsFunc(lead, unicode.IsLetter) && !strings.ContainsFunc(rest, unicode.IsDigit) &&
			(at == 0 || !strings.ContainsFunc(lead, unicode.IsDigit))
	}
	// A word in small letters may be the mistyped name of a key.
	return rest == "" && (strings.ContainsAny(lead, " =") || lead != strings.ToLower(lead))
}

// placesByHeader ends with the places of any columns that are passed over.
func (t Table) placesByHeader(header Row, records []Row) ([]int, error) {
	places, amount := slices.Repeat([]int{-1}, len(t.Columns)), t.amountColumn()
	var unused []int
	for at, heading := range header.Cells {
		column := t.headed(heading)
		if amount >= 0 && t.headsAmounts(heading) {
			column = amount
		} else if column == amount {
			column = -1
		}
		switch {
		case heading == "":
		case column < 0:
			unused = append(unused, at)
		case places[column] >= 0:
			return nil, fmt.Errorf("line %d: in the header, both %q and %q may be the %s", header.Line, header.Cells[places[column]], heading, t.Columns[column].Name)
		default:
			places[column] = at
		}
	}
	if amount >= 0 {
		t.placeUnheaded(places, records)
		unused = slices.DeleteFunc(unused, func(at int) bool { return slices.Contains(places, at) })
	}
	if len(unused) > 0 && t.AmountHeading == "" {
		return nil, t.unusedColumn(header, unused[0])
	}
	return append(places, unused...), nil
}

func (t Table) unusedColumn(header Row, at int) error {
	err := fmt.Errorf("line %d: the header has a column %q, which would not be used. Rename or delete it: a row is %s", header.Line, header.Cells[at], t.describe())
	if t.amountColumn() >= 0 {
		return UnnamedAmounts{err}
	}
	return err
}

// placesByOrder passes over empty columns, but not where a required one
// should be: if the amounts are missing, the next column must not be paid.
// Nor does it where there are several optional ones, since any of them may be the empty one.
func (t Table) placesByOrder(records []Row) (places []int) {
	nextUsed := func(from int) int {
		next := -1
		for _, record := range records {
			if at := slices.IndexFunc(record.Cells[min(from, len(record.Cells)):], filled); at >= 0 && (next < 0 || at < next) {
				next = at
			}
		}
		return from + max(next, 0)
	}
	optional := slices.DeleteFunc(slices.Clone(t.Columns[t.Required:]), func(c Column) bool { return c.Headed })
	at := 0
	for i, column := range t.Columns {
		if column.Headed {
			places = append(places, -1)
			continue
		}
		if i == 0 || i >= t.Required && len(optional) == 1 {
			at = nextUsed(at)
		}
		places = append(places, at)
		at++
	}
	return places
}
