package cli

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A column is known in a header by its name, or by one of its other words.
type column struct {
	name     string
	words    []string
	isAmount bool
}

var (
	addressColumn = column{name: "address", words: []string{"account", "payee", "recipient"}}
	amountColumn  = column{name: "amount", words: []string{"sum", "pay", "wage", "wages", "salary", "correction"}, isAmount: true}
	memoColumn    = column{name: "memo", words: []string{"note", "notes", "description", "reference", "comment", "reason", "details"}}
	keyColumn     = column{name: "key", words: []string{"pubkey", "publickey"}}
	nameColumn    = column{name: "name", words: []string{"member"}}
)

// amountsTable is that of payrolls and of corrections.
func (s *session) amountsTable() table {
	return table{columns: []column{addressColumn, amountColumn, memoColumn}, required: 2, names: func(cell string) bool {
		_, err := s.parseAddress(cell)
		return err == nil
	}}
}

func (s *session) membersTable() table {
	return table{columns: []column{keyColumn, nameColumn}, required: 1, names: func(cell string) bool {
		_, err := s.parsePublicKey(cell)
		return err == nil
	}}
}

func (t table) describe() string {
	var names []string
	for _, column := range t.columns {
		names = append(names, column.name)
	}
	return strings.Join(names[:t.required], ", ") + " and an optional " + strings.Join(names[t.required:], ", ")
}

// namePattern is an address, a key or a key's file, however mistyped.
const namePattern = `\pL[\pL\d]*\p{Pd}\w+\p{Pd}\w{3,5}|[[:xdigit:]]{16,}|\S+\.pub`

var (
	someName  = regexp.MustCompile(namePattern)
	wholeName = regexp.MustCompile(`^(` + namePattern + `)$`)
)

// layout returns the first record that is no title or header, and the place of each column in the rest.
// A record that may be somebody's row, however damaged, is never taken for a title.
func (t table) layout(records []row) (first int, places []int, err error) {
	named := slices.IndexFunc(records, func(r row) bool {
		return slices.ContainsFunc(r.cells, func(cell string) bool { return someName.MatchString(cell) || t.names(cell) })
	})
	if named < 0 {
		named = min(1, len(records))
	}
	for at, record := range slices.Backward(records[:named]) {
		if t.isHeader(record) {
			places, err = t.placesByHeader(record)
			return at + 1, places, err
		}
	}
	for first < named && t.isTitle(records[first]) {
		first++
	}
	return first, t.placesByOrder(records[first:]), nil
}

// headed returns the column that a heading names, or -1. Its last known word decides, as in "member's key".
func (t table) headed(heading string) int {
	words := strings.FieldsFunc(strings.ToLower(heading), func(r rune) bool { return !unicode.IsLetter(r) })
	for _, word := range slices.Backward(words) {
		if at := slices.IndexFunc(t.columns, func(c column) bool { return c.name == word || slices.Contains(c.words, word) }); at >= 0 {
			return at
		}
	}
	return -1
}

// isHeader reports whether a record names every required column.
func (t table) isHeader(record row) bool {
	for i := range t.required {
		if !slices.ContainsFunc(record.cells, func(cell string) bool { return t.headed(cell) == i }) {
			return false
		}
	}
	return true
}

// isTitle is for a record that names nobody. It takes a header in unknown words for a title too.
func (t table) isTitle(record row) bool {
	at := slices.IndexFunc(record.cells, filled)
	lead, rest := record.cells[at], strings.Join(record.cells[at+1:], "")
	if t.required > 1 {
		return strings.ContainsFunc(lead, unicode.IsLetter) && !strings.ContainsFunc(rest, unicode.IsDigit) &&
			(at == 0 || !strings.ContainsFunc(lead, unicode.IsDigit))
	}
	// A word in small letters may be the mistyped name of a key.
	return rest == "" && (strings.ContainsAny(lead, " =") || lead != strings.ToLower(lead))
}

func (t table) placesByHeader(header row) ([]int, error) {
	places := slices.Repeat([]int{-1}, len(t.columns))
	for at, heading := range header.cells {
		switch column := t.headed(heading); {
		case heading == "":
		case column < 0:
			return nil, fmt.Errorf("line %d: the header has a column %q, which would not be used. Rename or delete it: a row is %s", header.line, heading, t.describe())
		case places[column] >= 0:
			return nil, fmt.Errorf("line %d: in the header, both %q and %q may be the %s", header.line, header.cells[places[column]], heading, t.columns[column].name)
		default:
			places[column] = at
		}
	}
	return places, nil
}

// placesByOrder passes over empty columns, but not where a required one
// should be: if the amounts are missing, the next column must not be paid.
func (t table) placesByOrder(records []row) (places []int) {
	nextUsed := func(from int) int {
		next := -1
		for _, record := range records {
			if at := slices.IndexFunc(record.cells[min(from, len(record.cells)):], filled); at >= 0 && (next < 0 || at < next) {
				next = at
			}
		}
		return from + max(next, 0)
	}
	at := 0
	for i := range t.columns {
		if i == 0 || i >= t.required {
			at = nextUsed(at)
		}
		places = append(places, at)
		at++
	}
	return places
}
