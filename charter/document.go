package charter

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/note"
)

const (
	charterHeading   = "islandline charter v1\n"
	amendmentHeading = "islandline amendment v1\n"
	trusteeName      = "trustee"

	// MaxDocumentBytes bounds a charter or an amendment: room for 2,000 regions.
	MaxDocumentBytes = 8 << 20
)

// Draft returns the founding charter as a document for the trustees to Sign.
func (c *Charter) Draft() []byte { return draft(charterHeading, c) }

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
	if err := read(document, charterHeading, &charter); err != nil {
		return nil, err
	}
	if err := charter.Check(); err != nil {
		return nil, err
	}
	return &charter, nil
}

// Sign adds trustees' signatures to a charter or an amendment, keeping those
// that it has.
func Sign(document []byte, trustees ...*Secret) ([]byte, error) {
	unsigned := &note.Note{Text: string(textOf(document))}
	if len(unsigned.Text) < len(document) {
		_, err := note.Open(document, note.VerifierList())
		signed, ok := errors.AsType[*note.UnverifiedNoteError](err)
		if !ok {
			return nil, fmt.Errorf("the document's signatures are unreadable: %w", err)
		}
		unsigned = signed.Note
	}
	signers := make([]note.Signer, len(trustees))
	for i, trustee := range trustees {
		signers[i] = trustee.NoteSigner(trusteeName)
	}
	return note.Sign(unsigned, signers...)
}

func (t Trustees) checkSigned(document []byte) error {
	verifiers := make([]note.Verifier, len(t.Keys))
	for i, key := range t.Keys {
		verifiers[i] = key.NoteVerifier(trusteeName)
	}
	// note.Open lists each known key at most once, however often it signed.
	signatures := 0
	if opened, err := note.Open(document, note.VerifierList(verifiers...)); err == nil {
		if opened.Text != string(textOf(document)) {
			return errors.New("the trustees signed another text")
		}
		signatures = len(opened.Sigs)
	}
	if signatures < t.Quorum {
		return fmt.Errorf("it has %d valid trustees' signatures and needs %d", signatures, t.Quorum)
	}
	return nil
}

func draft(heading string, content any) []byte {
	body, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		panic(err) // Every field of a charter can be marshalled.
	}
	return fmt.Appendf(nil, "%s%s\n", heading, body)
}

func read(document []byte, heading string, content any) error {
	if len(document) > MaxDocumentBytes {
		return errors.New("the document is too large")
	}
	body, ok := bytes.CutPrefix(textOf(document), []byte(heading))
	if !ok {
		return fmt.Errorf("the document does not begin %q: it is something else, or of a newer version", heading)
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(content); err != nil {
		return fmt.Errorf("the document is unreadable: %w", err)
	}
	if len(bytes.TrimSpace(body[decoder.InputOffset():])) > 0 {
		return errors.New("the document has text after its end")
	}
	return nil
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
