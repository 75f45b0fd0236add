package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A region may reopen before it has every correction, and then a purse can take home money that it had
// already spent. The correction leaves it in debt, and may never find anything in it again. So
// home keeps the sum of what has come home, and the trustees may charge the debt to that.

// addCameHome counts every generation: a restore may void what a purse was paid before it went home.
func (l *Ledger) addCameHome(from *peer, account charter.AccountID, change charter.Amount) {
	if account == charter.Treasury {
		return
	}
	at := key(uint64(from.Region), uint64(account))
	sum, _ := l.view.count(cameHomeTable, at)
	l.putCount(cameHomeTable, at, uint64(max(addUpToMax(charter.Amount(sum), change), 0)))
}

func (v View) listCameHome(c *certificate.Confirmation) {
	if c.Switched {
		return
	}
	for row, value := range v.Scan(cameHomeTable, key(uint64(c.Peer), c.Covers.First), key(uint64(c.Peer), c.Covers.End)) {
		account := keyParts(cameHomeTable, row, 2)[1]
		if len(c.Homeward) == confirmationStep {
			c.Covers.End = account
			return
		}
		var sum count
		decode(cameHomeTable, value, &sum)
		c.Homeward = append(c.Homeward, certificate.Homeward{Home: narrow[charter.AccountID](account), Amount: charter.Amount(sum)})
	}
}

// listGoingHome looks at only one export, since a purse may have any number pending. So it
// may list a mere payment, and the trustees then wait for that to settle.
func (v View) listGoingHome(c *certificate.Confirmation, visitor *Account) {
	if c.Switched {
		return
	}
	if e, found := first(v.PendingFrom(visitor.ID, c.Peer, 0)); found && e.Destination == c.Peer {
		c.Homeward = append(c.Homeward, certificate.Homeward{Home: visitor.Home.Account, Amount: e.Record.Amount})
	}
}
