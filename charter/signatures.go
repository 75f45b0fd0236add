package charter

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// signatures are those beneath a charter or an amendment, by signer.
//
// Each is a line of a signed note, whose name is the signer's whole key, since
// the note's 32-bit key ids can be made to collide. The lines are in order of
// key, and there are no others, so a courier can add nothing to a document.
type signatures map[Key]Signature

// Sign adds trustees' signatures to a charter or an amendment, keeping those
// that it has.
func Sign(document []byte, trustees ...*Secret) ([]byte, error) {
	signed, err := signaturesOf(document)
	if err != nil {
		return nil, err
	}
	text := textOf(document)
	for _, trustee := range trustees {
		signed[trustee.Key()] = trustee.Sign(text)
	}
	return slices.Concat(text, signed.encode()), nil
}

// checkSigned demands a quorum of trustees' signatures, and nothing else.
func (t Trustees) checkSigned(document []byte) error {
	signed, err := signaturesOf(document)
	if err != nil {
		return err
	}
	signers := signed.signers()
	for _, key := range signers {
		if !slices.Contains(t.Keys, key) {
			return fmt.Errorf("it is signed by %s, who is not a trustee", key)
		}
	}
	if len(signers) < t.Quorum {
		return fmt.Errorf("it has %d valid trustees' signatures and needs %d", len(signers), t.Quorum)
	}
	text := textOf(document)
	for _, key := range signers {
		signature := signed[key]
		if !key.Verify(text, signature[:]) {
			return fmt.Errorf("the trustee %s did not sign this text", key)
		}
	}
	return nil
}

var errSignatureLines = errors.New("the document's signatures are unreadable, repeated or out of order")

func signaturesOf(document []byte) (signatures, error) {
	const keyIDBytes = 4
	block := document[len(textOf(document)):]
	signed := signatures{}
	for line := range bytes.Lines(bytes.TrimPrefix(block, []byte("\n"))) {
		words := bytes.Fields(line)
		var key Key
		if len(words) != 3 || key.UnmarshalText(words[1]) != nil {
			return nil, errSignatureLines
		}
		decoded, err := base64.StdEncoding.AppendDecode(nil, words[2])
		if err != nil || len(decoded) != keyIDBytes+len(Signature{}) {
			return nil, errSignatureLines
		}
		signed[key] = Signature(decoded[keyIDBytes:])
	}
	if !bytes.Equal(block, signed.encode()) {
		return nil, errSignatureLines
	}
	return signed, nil
}

func (s signatures) signers() []Key {
	return slices.SortedFunc(maps.Keys(s), func(a, b Key) int { return bytes.Compare(a[:], b[:]) })
}

// encode returns all that follows a document's text.
func (s signatures) encode() []byte {
	if len(s) == 0 {
		return nil
	}
	block := []byte("\n")
	for _, key := range s.signers() {
		signature := s[key]
		id := binary.BigEndian.AppendUint32(nil, key.NoteVerifier(key.String()).KeyHash())
		block = fmt.Appendf(block, "— %s %s\n", key, base64.StdEncoding.EncodeToString(append(id, signature[:]...)))
	}
	return block
}
