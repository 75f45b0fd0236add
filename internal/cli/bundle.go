package cli

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A bundle is drafts that the trustees sign at one sitting: amendments to a region, in order, and then perhaps
// an order under the charter that they make. Its file is those documents one after another, each with its own signatures.
type bundle struct {
	amendments [][]byte
	order      *order.Signed
}

func splitDocuments(text []byte) (documents [][]byte) {
	for line := range bytes.Lines(text) {
		if len(documents) == 0 || charter.IsAmendment(line) || isOrder(line) {
			documents = append(documents, nil)
		}
		documents[len(documents)-1] = append(documents[len(documents)-1], line...)
	}
	return documents
}

func isBundle(text []byte) bool { return charter.IsAmendment(text) && len(splitDocuments(text)) > 1 }

func parseBundle(text []byte) (b bundle, err error) {
	for _, document := range splitDocuments(text) {
		switch {
		case b.order != nil:
			err = errors.New("nothing may follow its order")
		case isOrder(document):
			if b.order, err = decodeOrder(document); err == nil && b.order.Body.Kind() != order.KindReconcile {
				err = errors.New("the only order that may go with amendments is a reconciliation")
			}
		default:
			var amendment charter.Amendment
			if amendment, err = charter.ReadAmendment(document); err == nil && amendment.Trustees != nil {
				err = errors.New("a change of trustees must be signed alone")
			}
			b.amendments = append(b.amendments, document)
		}
		if err != nil {
			return bundle{}, err
		}
	}
	if b.amendments == nil && b.order == nil {
		return b, errors.New("it is empty")
	}
	return b, nil
}

// readDraftBundle holds each document to all that it would be held to alone, under the charter that the earlier ones make.
func (s *session) readDraftBundle(text []byte) (draft, error) {
	if _, err := parseBundle(text); err != nil {
		return draft{}, err
	}
	defer func(held *charter.Charter) { s.charter = held }(s.charter)
	var parts []draft
	var meanings []string
	for _, document := range splitDocuments(text) {
		part, err := s.readDraft(document)
		if err != nil {
			return draft{}, err
		}
		parts, meanings = append(parts, part), append(meanings, part.meaning)
		if amendment, err := charter.ReadAmendment(document); err == nil {
			if s.charter, err = s.charter.Preview(amendment); err != nil {
				return draft{}, err
			}
		}
	}
	return draft{
		meaning:   strings.Join(meanings, "\nAnd then:\n"),
		entitled:  s.charter.Trustees.Keys,
		checkCaps: parts[len(parts)-1].checkCaps,
		check: func(signer charter.Key) (err error) {
			for _, part := range parts {
				if part.check != nil && err == nil {
					err = part.check(signer)
				}
			}
			return err
		},
		sign: func(secret *charter.Secret) (signed []byte, _ error) {
			for _, part := range parts {
				document, err := part.sign(secret)
				if err != nil {
					return nil, err
				}
				signed = slices.Concat(signed, document)
			}
			return signed, nil
		},
	}, nil
}
