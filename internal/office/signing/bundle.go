package signing

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/order"
)

// A Bundle is drafts that the trustees sign at one sitting: amendments to a region, in order, and then perhaps
// an order under the charter that they make. Its file is those documents one after another, each with its own signatures.
type Bundle struct {
	Amendments [][]byte
	Order      *order.Signed
}

func splitDocuments(text []byte) (documents [][]byte) {
	for line := range bytes.Lines(text) {
		if len(documents) == 0 || charter.IsAmendment(line) || office.IsOrder(line) {
			documents = append(documents, nil)
		}
		documents[len(documents)-1] = append(documents[len(documents)-1], line...)
	}
	return documents
}

func IsBundle(text []byte) bool { return charter.IsAmendment(text) && len(splitDocuments(text)) > 1 }

func ParseBundle(text []byte) (b Bundle, err error) {
	for _, document := range splitDocuments(text) {
		switch {
		case b.Order != nil:
			err = errors.New("nothing may follow its order")
		case office.IsOrder(document):
			if b.Order, err = office.DecodeOrder(document); err == nil && b.Order.Body.Kind() != order.KindReconcile {
				err = errors.New("the only order that may go with amendments is a reconciliation")
			}
		default:
			var amendment charter.Amendment
			if amendment, err = charter.ReadAmendment(document); err == nil && amendment.Trustees != nil {
				err = errors.New("a change of trustees must be signed alone")
			}
			b.Amendments = append(b.Amendments, document)
		}
		if err != nil {
			return Bundle{}, err
		}
	}
	if b.Amendments == nil && b.Order == nil {
		return b, errors.New("it is empty")
	}
	return b, nil
}

// readDraftBundle holds each document to all that it would be held to alone, under the charter that the earlier ones make.
func (r *Reader) readDraftBundle(text []byte) (draft, error) {
	if _, err := ParseBundle(text); err != nil {
		return draft{}, err
	}
	defer func(held *charter.Charter) { r.Charter = held }(r.Charter)
	var parts []draft
	var meanings []string
	for _, document := range splitDocuments(text) {
		part, err := r.readDraft(document)
		if err != nil {
			return draft{}, err
		}
		parts, meanings = append(parts, part), append(meanings, part.Meaning)
		if amendment, err := charter.ReadAmendment(document); err == nil {
			if r.Charter, err = r.Charter.Preview(amendment); err != nil {
				return draft{}, err
			}
		}
	}
	return draft{
		Meaning:   strings.Join(meanings, "\nAnd then:\n"),
		Entitled:  r.Charter.Trustees.Keys,
		CheckCaps: parts[len(parts)-1].CheckCaps,
		Check: func(signer charter.Key) (err error) {
			for _, part := range parts {
				if part.Check != nil && err == nil {
					err = part.Check(signer)
				}
			}
			return err
		},
		Sign: func(secret *charter.Secret) (signed []byte, _ error) {
			for _, part := range parts {
				document, err := part.Sign(secret)
				if err != nil {
					return nil, err
				}
				signed = slices.Concat(signed, document)
			}
			return signed, nil
		},
	}, nil
}
