package describe

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"unicode"
)

// A Page is text in which runs of lines with tabs are set as tables.
type Page struct{ text strings.Builder }

// Line adds one.
func (p *Page) Line(format string, args ...any) { fmt.Fprintf(&p.text, format+"\n", args...) }

func (p *Page) String() string {
	var set, trimmed strings.Builder
	table := tabwriter.NewWriter(&set, 0, 0, 2, ' ', 0)
	io.WriteString(table, p.text.String())
	table.Flush()
	for line := range strings.Lines(set.String()) {
		trimmed.WriteString(strings.TrimRight(line, " \n") + "\n")
	}
	return trimmed.String()
}

// directionMarks are part of ordinary Hebrew and Arabic text. Unlike overrides, they can do no more than a letter of those scripts.
const directionMarks = "\u200e\u200f\u061c"

// OneLine makes a stranger's text safe to print within a line. A memo from another
// region is kept as it came, and could otherwise drive a terminal or forge a line.
func OneLine(text string) string {
	return strings.Map(func(r rune) rune {
		if strings.ContainsRune(directionMarks, r) {
			return r
		}
		if unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}

// Harmless is oneLine for each line of a text. All words go through it, since any may
// quote a node, a drive or another region.
func Harmless(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = OneLine(line)
	}
	return strings.Join(lines, "\n")
}
