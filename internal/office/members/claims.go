package members

import (
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/failure"
)

// CheckCard stops a registrar from handing over an account from a roll, if she cannot be shown its true member number.
func CheckCard(held client.Registry) error {
	if held.Unclaimed && held.Number == "" {
		return failure.Newf("the account's card lacks the member number that it was opened under, so it may be a namesake's. Nothing was changed.").
			Hinting(`"islandline members open" puts the roll's cards back`)
	}
	return nil
}
