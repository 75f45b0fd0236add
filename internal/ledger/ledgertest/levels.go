package ledgertest

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

// NewAtLevel3 is New for a network that has yet to activate level 4.
func NewAtLevel3(regions int) *Network { return newAt(charter.Level3, regions) }

// NewAtLevel4 is New for a network that has yet to activate level 5.
func NewAtLevel4(regions int) *Network { return newAt(charter.Level4, regions) }

func newAt(level charter.Level, regions int) *Network {
	founders := chartertest.New("ledger", regions)
	founders.Charter.Level = level
	founders.Charter.NumberedInOrder = charter.MaxAccounts
	return Found(founders)
}

// Activate applies the entry that activates the newest level.
func (r *Region) Activate() {
	r.Ledger.Activate(r.network.Now, charter.NewestLevel)
	r.Flush()
}

// Switch returns the amendment that switches the network to the newest level, which no region has yet
// heard of. A region takes it only once it has activated.
func (n *Network) Switch() []byte { return n.enact(n.SwitchAmendment()) }
