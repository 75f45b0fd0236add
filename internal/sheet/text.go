package sheet

import (
	"bytes"
	"fmt"
	"regexp"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var lineEnding = regexp.MustCompile(`\r+\n|\r`)

// DecodeText returns UTF-8 with plain newlines. It takes UTF-8, or UTF-16 that has its byte order mark.
func DecodeText(content []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, err
	}
	if bytes.Count(text, []byte("\r")) == bytes.Count(text, []byte("\r\n")) { // The usual case, in a twentieth of the time.
		text = bytes.ReplaceAll(text, []byte("\r"), nil)
	} else {
		text = lineEnding.ReplaceAll(text, []byte("\n"))
	}
	number := 0
	for line := range bytes.Lines(text) {
		number++
		if !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0 {
			return nil, fmt.Errorf("line %d is not text in the UTF-8 encoding: save the file as plain UTF-8, or from a spreadsheet as CSV UTF-8", number)
		}
	}
	return text, nil
}
