package cli

import (
	"strings"
	"unicode"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// isBlank reports whether a text shows nothing.
func isBlank(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return unicode.In(r, unicode.L, unicode.N, unicode.P, unicode.S) })
}

// readSigned reads a file that may be binary. An order, a charter or an amendment is text, which may have been mailed.
func readSigned(path string) ([]byte, error) {
	content, err := durable.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if len(content) == 0 {
		return nil, failure.Usagef("%s is empty", path)
	}
	document, err := home.DecodeDocument(content)
	switch {
	case err == nil && (office.IsOrder(document) || charter.IsDocument(document) || charter.IsRelease(document)):
		return document, nil
	case err != nil && (office.IsOrder(content) || charter.IsDocument(content)):
		return nil, failure.Usagef("%s: %v", path, err)
	}
	return content, nil
}
