package office

import (
	"bytes"
	"encoding/pem"
	"fmt"

	"kestrelsound.coop/islandline/order"
)

const OrderLabel = "ISLANDLINE ORDER"

// EncodeOrder returns an order's file.
func EncodeOrder(signed *order.Signed) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: OrderLabel, Bytes: signed.Bytes()})
}

func IsOrder(text []byte) bool { return bytes.HasPrefix(text, []byte("-----BEGIN "+OrderLabel)) }

// DecodeOrder reads a file that holds just one order.
func DecodeOrder(text []byte) (*order.Signed, error) {
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%w: the order's file is damaged", order.ErrMalformed)
	}
	if bytes.Count(text, []byte("-----BEGIN")) > 1 {
		return nil, fmt.Errorf("%w: the file holds more than one order, and each needs a file of its own", order.ErrMalformed)
	}
	return order.Parse(block.Bytes)
}

// SoleDraft returns what a proposal holds, or nil for any other order.
func SoleDraft(o order.Order) *order.Signed {
	proposal, _ := o.Body.(order.Propose)
	if drafts, _ := proposal.Drafts(o.Network, o.Region); len(drafts) == 1 {
		return drafts[0]
	}
	return nil
}
