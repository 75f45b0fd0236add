package signing

import (
	"context"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/order"
)

// DescribeHolder names the member whose account a draft changes, on a line of its own.
// The name comes from the ledger, since a drafter could write any name in the file.
func (r *Reader) DescribeHolder(document []byte, signer *charter.Secret) string {
	signed, err := office.DecodeOrder(document)
	if err != nil {
		return "" // It is a charter or an amendment.
	}
	var account charter.AccountID
	switch body := signed.Body.(type) {
	case order.Recover:
		account = body.Account
	case order.SetBudget:
		account = body.Account
	default:
		return ""
	}
	switch holder, err := r.askHolder(signed.Region, account, signer); {
	case err != nil:
		return fmt.Sprintf("\nThe member's name COULD NOT BE CHECKED: %v.", err)
	case holder.Visitor != "":
		return fmt.Sprintf("\nThat account is the travel purse of a member of %s.", holder.Visitor)
	case holder.Name == "":
		return "\nThe ledger has no name for that account."
	default:
		return fmt.Sprintf("\nThe ledger has that account under the name %q.", holder.Name)
	}
}

func (r *Reader) askHolder(region charter.RegionID, account charter.AccountID, registrar *charter.Secret) (client.Payee, error) {
	connected, err := r.Connect(region)
	if err != nil {
		return client.Payee{}, err
	}
	ctx, cancel := context.WithTimeout(r.Ctx, office.DraftPatience)
	defer cancel()
	return connected.As(registrar).Payee(ctx, account)
}
