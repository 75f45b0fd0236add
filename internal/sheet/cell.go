package sheet

import (
	"regexp"
	"strings"
	"unicode"
)

// Defuse keeps a spreadsheet from running a stranger's memo as a formula. Some
// split rows at semicolons, so what follows one is defused as well.
func Defuse(memo string) string {
	cells := strings.Split(memo, ";")
	for i, cell := range cells {
		if strings.IndexAny(strings.TrimLeft(cell, " \t\r\n\""), "=+-@＝＋－＠") == 0 {
			cells[i] = "'" + cell
		}
	}
	return strings.Join(cells, ";")
}

const month = `jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?`

// A spreadsheet makes 7 of "007", a date of "1/2" or "March 3", and a truth value of "True".
var (
	looksLikeValue    = regexp.MustCompile(`(?i)^([\s\d.,:/%$€£()+-]|e|[ap]m|` + month + `)+$`)
	looksLikeConstant = regexp.MustCompile(`(?i)^\s*(true|false|#n/a|#[a-z/0]+[!?])\s*$`)
)

// TextCell returns a cell of one line that a spreadsheet takes for text, whatever the text is.
func TextCell(text string) string {
	text = Defuse(strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text))
	if strings.ContainsAny(text, "0123456789") && looksLikeValue.MatchString(text) || looksLikeConstant.MatchString(text) {
		return "'" + text
	}
	return text
}
