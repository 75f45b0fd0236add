package cli

import (
	"strings"

	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sheet"
)

var inventoryTable = sheet.Table{
	Columns: []sheet.Column{
		{Name: "region", Words: []string{"island"}},
		{Name: "node", Words: []string{"number"}},
		{Name: "address"},
		{Name: "site", Words: []string{"building"}},
		{Name: "supply", Words: []string{"issue"}, IsAmount: true, Aliases: []string{"issue", "first issue"}},
		{Name: "login", Words: []string{"ssh"}},
	},
	Required: 3,
	Names: func(cell string) bool {
		_, err := home.ParseAddresses(cell)
		return err == nil
	},
}

type inventoryArgument struct {
	Inventory string `arg:"" help:"A spreadsheet with a row for each machine: region, node (1 to 5, or follower), address, and an optional site, supply and login."`
}

func (a inventoryArgument) read(s *session) (inventory founding.Inventory, err error) {
	rows, err := s.tables.ReadTable(a.Inventory, inventoryTable)
	if err != nil {
		return nil, err
	}
	for _, r := range rows {
		machine, err := founding.ParseMachine(r.Line, r.Cells[0], r.Cells[1], r.Cells[2], r.Cells[3], r.Cells[4], r.Cells[5])
		if err != nil {
			return nil, failure.Usagef("%s, line %d: %v", a.Inventory, r.Line, err)
		}
		inventory = append(inventory, machine)
	}
	if err := inventory.Check(); err != nil {
		return nil, failure.Usagef("%s: %v", a.Inventory, err)
	}
	return inventory, nil
}

// readFor returns an inventory that has some region.
func (a inventoryArgument) readFor(s *session, region string) (founding.Inventory, error) {
	inventory, err := a.read(s)
	if err == nil && len(inventory.Of(region)) == 0 {
		err = failure.Usagef("%s has no region %q, but %s", a.Inventory, region, strings.Join(inventory.Regions(), ", "))
	}
	return inventory, err
}

type remoteFlags struct {
	ByHand bool `help:"Use no ssh, since each machine's steps have been taken at its keyboard."`
}
