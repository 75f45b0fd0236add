package outbox

import (
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/order"
)

// draftLife leaves time for boats to take a draft to each signer and back. After
// it, one that was signed and then thought better of is harmless.
const draftLife = 90 * 24 * time.Hour

// Draft returns an unsigned order of a treasury's, for several people to sign.
func (b *Outbox) Draft(region charter.RegionID, body order.Body) (*order.Signed, error) {
	draft := order.Order{Network: b.Charter.Network, Region: region, Account: charter.Treasury, ID: order.NewDraftID(body.Kind()), Body: body}
	draft.Generation = b.Charter.Region(region).Generation
	now := b.DraftingTime(region)
	draft.NotAfter = now.Time + charter.Time(draftLife.Milliseconds())
	draft.Era = now.Era
	unsigned, err := draft.With()
	if err != nil {
		return nil, failure.Usagef("%v", err)
	}
	return unsigned, nil
}
