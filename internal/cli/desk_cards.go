package cli

import (
	"cmp"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/membersearch"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/plain"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/order"
)

type cardCommand struct {
	Address string  `arg:"" optional:""`
	Number  *string `help:"The member number. An empty one removes it."`
	Phone   *string `help:"The phone number. An empty one removes it."`
	File    string  `placeholder:"CSV" help:"Rows of address, member number and phone. Each replaces that account's whole card."`
}

func (c cardCommand) Run(s *session) error {
	given := c.Number != nil || c.Phone != nil
	switch {
	case c.File != "" && c.Address == "" && !given:
		return c.fileAll(s)
	case c.File != "" || c.Address == "" || !given:
		return failure.Usagef("give an address with --number or --phone, or else --file")
	}
	address, by, err := accountChange{Address: c.Address}.parties(s)
	if err != nil {
		return err
	}
	found, err := s.findMembers(by, s.Charter.FormatAddress(address))
	if err != nil {
		return err
	} else if found.Count == 0 {
		return failure.Newf("%s has no such member. Nothing was changed.", by.Region.Name)
	}
	member := found.Members[0]
	if c.Number != nil {
		member.Number = plain.Visible(*c.Number)
	}
	if c.Phone != nil {
		member.Phone = membersearch.PlainPhone(*c.Phone)
	}
	if err := membersearch.CheckCard(member.Number, member.Phone); err != nil {
		return failure.Usagef("%v. Nothing was changed.", err)
	}
	card := order.Card{Account: address.Account, Number: member.Number, Phone: member.Phone}
	return s.sendAndReport(by, outbox.Flags{}, order.FileCards{Cards: []order.Card{card}}, "%q has the member number %q and the phone %q.", member.Name, card.Number, card.Phone)
}

func (c cardCommand) fileAll(s *session) error {
	by, err := s.keys.Officer(keyring.Registrar)
	if err != nil {
		return err
	}
	table := s.tables.AmountsTable()
	table.Required, table.Columns = 1, []sheet.Column{table.Columns[0], membersearch.NumberColumn, membersearch.PhoneColumn}
	rows, err := s.tables.ReadTable(c.File, table)
	if err != nil {
		return err
	}
	var cards []order.Card
	lineOf := map[charter.AccountID]int{}
	for _, row := range rows {
		address, err := s.keys.ParseAddress(row.Cells[0])
		number, phone := row.Cells[1], membersearch.PlainPhone(row.Cells[2])
		switch {
		case err != nil:
		case address.Region != by.Region.ID || address.Account == charter.Treasury:
			err = fmt.Errorf("%s is no member of %s", row.Cells[0], by.Region.Name)
		case lineOf[address.Account] != 0:
			err = fmt.Errorf("line %d has the same address", lineOf[address.Account])
		default:
			err = cmp.Or(membersearch.CheckCard(number, phone), membersearch.CheckNewNumber(number))
		}
		if err != nil {
			return failure.Usagef("%s, line %d: %v. Nothing was changed.", c.File, row.Line, err)
		}
		lineOf[address.Account] = row.Line
		cards = append(cards, order.Card{Account: address.Account, Number: number, Phone: phone})
	}
	for batch := range slices.Chunk(cards, membersearch.CardsAtOnce) {
		if _, err := by.Send(s.Patience(), charter.Treasury, order.NewID(), order.FileCards{Cards: batch}); err != nil {
			return failure.Of(err).Hinting("that was for lines %d to %d, and those before are filed. It is safe to run the file again", lineOf[batch[0].Account], lineOf[batch[len(batch)-1].Account])
		}
	}
	return s.report(fields{"filed": len(cards)}, "Filed %s.", describe.Count(len(cards), "card"))
}
