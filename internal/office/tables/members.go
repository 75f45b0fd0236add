package tables

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/membersearch"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/plain"
	"kestrelsound.coop/islandline/order"
)

// A ListedMember is a row of a file of members. It has an address once its account is known.
type ListedMember struct {
	OpenedAccount
	Line int
}

func (tb *Tables) ReadMembers(path string) (listed []*ListedMember, err error) {
	rows, err := tb.ReadTable(path, tb.membersTable())
	if err != nil {
		return nil, err
	}
	lineOf := map[charter.Key]int{}
	for _, row := range rows {
		key, err := tb.keys.ParsePublicKey(row.Cells[0])
		if err == nil {
			err = CheckText("name", row.Cells[1])
		}
		if err != nil {
			return nil, failure.Usagef("%s, line %d: %v. Nothing was opened.", path, row.Line, err)
		}
		if lineOf[key] != 0 {
			return nil, failure.Usagef("%s: lines %d and %d have the same key. Nothing was opened.", path, lineOf[key], row.Line)
		}
		lineOf[key] = row.Line
		listed = append(listed, &ListedMember{OpenedAccount{Member: order.Member{Key: key, Name: row.Cells[1]}}, row.Line})
	}
	return listed, nil
}

type OpenedAccount struct {
	order.Member
	Address string
	Closed  bool
}

// FindAmong takes the account that the member's key opened under her name. If there is none, it returns one that her key opened
// under another name, or was added to under hers. The latter may be a stranger's, since anyone can add any key to his own.
func (a *OpenedAccount) FindAmong(accounts []client.Member) (other *client.Member) {
	for _, account := range accounts {
		switch {
		case account.Key == a.Key && a.isNamed(account.Name):
			if a.Address == "" || a.Closed {
				a.Address, a.Closed = account.Address, account.Closed
			}
		case (account.Key == a.Key || slices.Contains(account.LaterKeys, a.Key) && !account.Closed && a.MayBeNamed(account.Name)) && (other == nil || a.MayBeNamed(account.Name)):
			other = &account
		}
	}
	if a.Address != "" {
		return nil
	}
	return other
}

func (a *OpenedAccount) isNamed(name string) bool {
	return plain.Words(name) == plain.Words(a.Name)
}

// MayBeNamed allows for "Berg, Åse" in the place of "Ase Berg".
func (a *OpenedAccount) MayBeNamed(name string) bool {
	return membersearch.NameKey(name) == membersearch.NameKey(a.Name)
}

// CheckText says why an order could not hold a memo or a name.
func CheckText(what, text string) error {
	if err := order.CheckText(what, text); err != nil {
		return failure.Usagef("%v", err)
	}
	return nil
}
