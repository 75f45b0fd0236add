package cli

import (
	"context"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/order"
)

// replacesFlag is for a cap, a recovery, a thaw or a reconciliation, each of which names the order before it.
type replacesFlag struct {
	Replaces *order.ID `placeholder:"DIGEST" help:"That of the last such order, or for a thaw, of the last freeze. Default: ask the region."`
}

// fillDraft may be far from any network. It then assumes that there has been no such
// order, which is safe: if there has, the draft is refused.
func (f replacesFlag) fillDraft(s *session, region charter.RegionID, body order.Body) order.Body {
	if _, replaces := order.SubjectOf(body); !replaces {
		return body
	}
	if f.Replaces != nil {
		return order.Replacing(*f.Replaces, body)
	}
	filled, err := s.askReplacing(region, body)
	if err != nil {
		fmt.Fprintf(s.Stderr, "islandline: %s did not say which order this replaces, so the draft is good only if it is the first of its kind.\n"+
			"hint: otherwise draft it with --replaces and the digest of the last. Asking about an account takes a registrar's key\n", s.RegionName(region))
		return body
	}
	return filled
}

func (s *session) askReplacing(region charter.RegionID, body order.Body) (order.Body, error) {
	connected, err := s.Connect(region)
	if err != nil {
		return nil, err
	}
	keys, err := s.keys.Candidates()
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if slices.Contains(s.Charter.Region(region).Registrars, key.Public()) {
			if key, err = s.keys.Unlock(key); err != nil {
				return nil, err
			}
			connected = connected.As(key.Secret)
			break
		}
	}
	ctx, cancel := context.WithTimeout(s.Ctx, office.DraftPatience)
	defer cancel()
	return connected.Replacing(ctx, body)
}
