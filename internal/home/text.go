package home

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"kestrelsound.coop/islandline/internal/durable"
)

var lineEnding = regexp.MustCompile(`\r+\n|\r`)

// DecodeText returns UTF-8 with plain newlines. It takes UTF-8, or UTF-16 that has its byte order mark.
func DecodeText(content []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, err
	}
	text = lineEnding.ReplaceAll(text, []byte("\n"))
	number := 0
	for line := range bytes.Lines(text) {
		number++
		if !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0 {
			return nil, fmt.Errorf("line %d is not text in the UTF-8 encoding: save the file as plain UTF-8, or from a spreadsheet as CSV UTF-8", number)
		}
	}
	return text, nil
}

// ReadText reads a file that a person may have saved, on any computer.
func ReadText(path string) ([]byte, error) {
	content, err := durable.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, err := DecodeText(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

// ReadDocument reads a charter, an amendment, a draft or an authority's certificate.
func ReadDocument(path string) ([]byte, error) {
	content, err := durable.ReadFile(path)
	if err != nil {
		return nil, err
	}
	document, err := DecodeDocument(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return document, nil
}

// DecodeDocument returns a document as it was before it was mailed, pasted or saved again.
func DecodeDocument(content []byte) ([]byte, error) {
	text, err := DecodeText(content)
	if err != nil {
		return nil, err
	}
	if len(bytes.TrimSpace(text)) == 0 {
		return nil, errors.New("the file is empty")
	}
	return asWritten(text), nil
}

var trailingSpace = regexp.MustCompile(`(?m)[ \t]+$`)

// asWritten undoes what pasting does to the ends of a document and of its lines. No document
// is written with such space, and its signatures are checked on the result.
func asWritten(text []byte) []byte {
	return append(trailingSpace.ReplaceAll(bytes.TrimSpace(text), nil), '\n')
}
