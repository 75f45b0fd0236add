package home

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"

	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// ReadText reads a file that a person may have saved, on any computer.
func ReadText(path string) ([]byte, error) {
	content, err := durable.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, err := sheet.DecodeText(content)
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
	text, err := sheet.DecodeText(content)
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
