package cli

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/durable"
	"kestrelsound.coop/islandline/internal/home"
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

// readSigned reads a file that may be binary. An order, a charter or an amendment is text, which may have been mailed.
func readSigned(path string) ([]byte, error) {
	content, err := durable.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if len(content) == 0 {
		return nil, usagef("%s is empty", path)
	}
	document, err := home.DecodeDocument(content)
	switch {
	case err == nil && (isOrder(document) || charter.IsDocument(document) || charter.IsRelease(document)):
		return document, nil
	case err != nil && (isOrder(content) || charter.IsDocument(content)):
		return nil, usagef("%s: %v", path, err)
	}
	return content, nil
}
