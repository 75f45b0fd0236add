package cli

import (
	"errors"

	"kestrelsound.coop/islandline/internal/connect/ussd"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/members"
	"kestrelsound.coop/islandline/internal/office/tables"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

func (c linkPhoneCommand) linkFile(s *session, gateway *ussd.Gateway) error {
	if durable.Exists(c.Out) {
		return failure.Usagef("%s exists. Nothing was changed.", c.Out).Hinting("name a new file")
	}
	phones, err := members.LinkPhones(s.Office, gateway, c.File)
	if err != nil {
		return err
	}
	rows, linked := [][]string{{"phone", "address", "state", "key", "checksum", "starting code"}}, 0
	for _, phone := range phones {
		state := "awaits its key"
		if errors.Is(phone.Awaits, ussd.ErrNoLimit) {
			state = "awaits a limit"
		} else if phone.Awaits == nil {
			state = "linked"
			linked++
		}
		rows = append(rows, []string{phone.Number, s.Charter.FormatAddress(phone.Address), state, phone.Key.String(), checksumOf(phone.Key), phone.Code})
	}
	if err := tables.Create(c.Out, rows); err != nil {
		return err
	}
	return s.report(fields{"linked": linked, "waiting": len(phones) - linked},
		"Linked %d of %s. %s has their starting codes, and the keys that the other accounts must take before you run this again.", linked, describe.Count(len(phones), "phone"), c.Out)
}
