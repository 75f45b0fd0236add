package charter

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

const (
	charterHeading   = "islandline charter v2\n"
	amendmentHeading = "islandline amendment v2\n"

	// MaxDocumentBytes bounds a founding charter: room for 2,000 regions.
	MaxDocumentBytes = 8 << 20
	// MaxAmendmentBytes bounds an amendment, which every region keeps for ever:
	// room for a region with 500 officers, and every trustee's signature.
	MaxAmendmentBytes = 64 << 10
)

// Draft returns the founding charter as a document for the trustees to Sign.
func (c *Charter) Draft() []byte { return draft(charterHeading, c.Named()) }

// Open verifies a founding charter and any amendments to it, given in order.
func Open(founding []byte, amendments ...[]byte) (*Charter, error) {
	opened, err := Read(founding)
	if err != nil {
		return nil, err
	}
	if err := opened.Trustees.checkSigned(founding); err != nil {
		return nil, err
	}
	for _, amendment := range amendments {
		if opened, err = opened.Amend(amendment); err != nil {
			return nil, err
		}
	}
	return opened, nil
}

// Read returns what a founding charter says, signed or not, so that a trustee
// can look before signing.
func Read(document []byte) (*Charter, error) {
	var charter Charter
	if err := read(document, charterHeading, MaxDocumentBytes, &charter); err != nil {
		return nil, err
	}
	if err := charter.Check(); err != nil {
		return nil, err
	}
	return &charter, nil
}

func draft(heading string, content any) []byte {
	body, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		panic(err) // Every field of a charter can be marshalled.
	}
	return fmt.Appendf(nil, "%s%s\n", heading, body)
}

// read accepts only the very bytes that draft would write. JSON has many ways
// to say one thing, and some, such as a field given twice, mislead a reader.
func read(document []byte, heading string, maxBytes int, content any) error {
	if len(document) > maxBytes {
		return fmt.Errorf("the document is larger than %d bytes", maxBytes)
	}
	text := textOf(document)
	body, ok := bytes.CutPrefix(text, []byte(heading))
	if !ok {
		return fmt.Errorf("the document does not begin %q: it is something else, or of another version", heading)
	}
	if err := json.Unmarshal(body, content); err != nil {
		return fmt.Errorf("the document is unreadable, as when a mail program has wrapped its lines: %w", err)
	}
	if !bytes.Equal(text, draft(heading, content)) {
		return errors.New("the document is not exactly as a draft is written: it has been edited, or has a field of a newer version. A mail program may wrap or indent its lines, so send it as an attachment")
	}
	return nil
}

// Changes reports whether a notice claims to change a charter: it is an amendment or a swap.
func Changes(notice []byte) bool { return IsAmendment(notice) || IsSwap(notice) }

// IsDocument reports whether a text claims to be a charter or an amendment, whatever ends its first line.
func IsDocument(text []byte) bool {
	return hasHeading(text, strings.TrimSpace(charterHeading)) || hasHeading(text, strings.TrimSpace(amendmentHeading))
}

func hasHeading(document []byte, heading string) bool {
	return bytes.HasPrefix(document, []byte(heading))
}

// textOf returns a signed note without its signatures.
func textOf(document []byte) []byte {
	if end := bytes.Index(document, []byte("\n\n")); end >= 0 {
		return document[:end+1]
	}
	return document
}
