package cli

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"kestrelsound.coop/islandline/order"
)

// checkText says why an order could not hold a memo or a name.
func checkText(what, text string) error {
	if len(text) > order.MaxMemoBytes {
		return usagef("the %s is %d bytes long, and the most is %d", what, len(text), order.MaxMemoBytes)
	}
	if strings.ContainsFunc(text, unicode.IsControl) {
		return usagef("the %s %q has a line break, a tab or another control character", what, text)
	}
	return nil
}

// isBlank reports whether a text shows nothing.
func isBlank(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return unicode.In(r, unicode.L, unicode.N, unicode.P, unicode.S) })
}

// plainWords returns what stays of a text when it is typed or saved again.
func plainWords(text string) string {
	return strings.ToLower(norm.NFC.String(strings.Join(strings.Fields(text), " ")))
}
