package signing

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

func DescribeFingerprint(c *charter.Charter) string {
	return fmt.Sprintf("The founding charter's fingerprint is %s.", c.Fingerprint())
}

func DescribeCharter(c *charter.Charter) string {
	var p describe.Page
	describeTerms(&p, c)
	for _, region := range c.Regions {
		describeRegion(&p, &charter.Region{}, &region)
		for _, swap := range c.StandingSwaps(region.ID) {
			p.Line("  It has swapped spare %d in for node %d, which the trustees still name.", swap.Spare, swap.Dead)
		}
		if c.Number == 0 && c.Level >= charter.GateFollowerCard && region.Follower == (charter.Key{}) {
			p.Line("  It has %s.", noFollower)
		}
	}
	return strings.TrimSuffix(p.String(), "\n")
}

// describeTerms says all that a charter does but for its regions.
func describeTerms(p *describe.Page, c *charter.Charter) {
	p.Line("%q, network %s, with %s.", c.Name, c.Network, describe.Count(c.Number, "amendment"))
	p.Line("It is at level %d.", c.NetworkLevel())
	if c.InflowCap != 0 {
		p.Line("No region takes more than %s from another, net, until the trustees renew that cap.", c.Currency.Format(c.InflowCap))
	}
	if c.TreasuryLimit != 0 {
		p.Line("%s", describeTreasuryLimit(c.Currency, c.TreasuryLimit))
	}
	p.Line("Its currency is %s, with %d decimals.", c.Currency.Code, c.Currency.Decimals)
	p.Line("Members' devices trust the authority whose authority.crt has the SHA-256 %x.", sha256.Sum256([]byte(c.Authority)))
	p.Line("A region that was off for more than %v waits for its operator, and a restored one waits as long before it spends.", c.MaxOutage())
	for _, region := range c.Regions {
		if hash, migrated := c.Openings[region.ID]; migrated {
			p.Line("%s begins from the books of an earlier release, whose opening has the SHA-256 %x.", region.Name, hash[:])
		}
	}
	for _, hash := range c.Former {
		p.Line("An amendment of the charter %x is from before the migration, and is ignored.", hash[:])
	}
	if c.NumberedInOrder > 0 {
		p.Line("It is FOR A REHEARSAL: each region numbers %s in order, and would give those addresses to others after a rollback.", describe.Count(int(c.NumberedInOrder), "account"))
	}
	describeTrustees(p, c.Trustees)
}

func DescribeAmendment(before *charter.Charter, amendment charter.Amendment) string {
	var p describe.Page
	p.Line("Amendment %d: %q", amendment.Number, amendment.Reason)
	p.Line("It amends the charter %s, of network %s.", amendment.Amends, amendment.Network)
	if amendment.Mends {
		p.Line("It says that every branch of the charter has been brought to that hash, and ends the alarm about earlier forks.")
	}
	for _, rival := range amendment.Rivals {
		p.Line("It vouches for the amendment %s, of one of those branches. A backup that holds it may be restored.", rival)
	}
	if amendment.Level != 0 {
		p.Line("It SWITCHES THE NETWORK to level %d, which cannot be undone.", amendment.Level)
	}
	if amendment.Level >= charter.GateOldPursesRetired && before.NetworkLevel() < charter.GateOldPursesRetired && before.FoundedAtLevel1() {
		p.Line(`Travel purses from before level 2 are retired, and their money goes home. Each operator's "islandline upgrade" counts them.`)
	}
	if amendment.InflowCap != 0 {
		p.Line("From now, no region takes more than %s from another, net, unless that pair has a cap of its own.", before.Currency.Format(amendment.InflowCap))
	}
	if amendment.TreasuryLimit != 0 {
		p.Line("%s", describeTreasuryLimit(before.Currency, amendment.TreasuryLimit))
	}
	for _, a := range amendment.Activations {
		p.Line("  %s has activated	by the word of node %d, in epoch %d: %.4x", before.RegionName(a.Region), a.Node, a.Epoch, sha256.Sum256(a.Signature[:]))
	}
	if amendment.Trustees != nil {
		describeTrustees(&p, *amendment.Trustees)
	}
	if amendment.Authority != "" {
		p.Line("It REPLACES THE AUTHORITY, with that whose authority.crt has the SHA-256 %x. Every node needs a certificate from it, and every phone must install it.",
			sha256.Sum256([]byte(amendment.Authority)))
	}
	if next := amendment.Region; next != nil {
		held := before.Named().Region(next.ID)
		if held == nil {
			held = &charter.Region{}
			p.Line("It adds a region.")
		} else if held.Name != next.Name {
			p.Line("It REMOVES %s, and gives its id to %s. Sign it only to mend a fork, and only if %[1]s has never run.", held.Name, next.Name)
			held = &charter.Region{}
		}
		describeRegion(&p, held, next)
	}
	if amendment.Fence != 0 {
		p.Line("It is for the restore behind fence %d, and for no other. Any other copy of the region stops taking payments: never sign this for a rehearsal.", amendment.Fence)
	} else if before.RestartedBy(amendment) {
		p.Line("It names no fence, so it is for a fork or a theft. It cannot help to lift the fence of a restored region.")
	}
	if amendment.StolenSince != 0 {
		p.Line("It says that the keys were stolen no earlier than %s. No older payment is undone as forged unless it is approved by name.", amendment.StolenSince.UTC().Format("2006-01-02 15:04:05.999 MST"))
	}
	if amendment.Destroyed {
		p.Line("It states that the region's former machines are DESTROYED. If three can start, members may spend the same money twice.")
	}
	return strings.TrimSuffix(p.String(), "\n")
}

func describeTrustees(p *describe.Page, trustees charter.Trustees) {
	p.Line("Any %d of these trustees decide:", trustees.Quorum)
	for _, key := range trustees.Keys {
		p.Line("  %s", key)
	}
}

const noFollower = "NO BACKUP FOLLOWER, so a fire can undo payments and revocations that it has confirmed"

// describeRegion lists what differs from the entry that was held before.
func describeRegion(p *describe.Page, held, next *charter.Region) {
	p.Line("Region %d, %s, at %q:", next.ID, next.Name, next.Hostname)
	if next.Generation != held.Generation {
		p.Line("  Its streams with every other region begin afresh, as generation %d.", next.Generation)
		describeKeptKeys(p, held, next)
	}
	for _, node := range held.Machines() {
		if next.Machine(node.ID) == nil {
			p.Line("  %s\tis retired", nameIn(held, node.ID))
		}
	}
	for _, node := range next.Machines() {
		if held.Spare(node.ID) != nil && next.Node(node.ID) != nil {
			p.Line("  spare %d\tis named as a node", node.ID)
		}
		if !slices.Contains(held.Machines(), node) {
			p.Line("  %s\tAPI %q, peer %q, link %q", nameIn(next, node.ID), node.API, node.Peer, node.Link)
			p.Line("\tcheckpoint %s", node.CheckpointKey)
			p.Line("\tTLS        %s", node.TLSKey)
			p.Line("\tcargo      %s", node.CargoKey)
		}
	}
	switch none := (charter.Key{}); {
	case next.Follower != none && next.Follower != held.Follower:
		p.Line("  follower\t%s", next.Follower)
	case next.Follower == none && held.Follower != none:
		p.Line("  It is left with %s.", noFollower)
	}
	for _, role := range []keyring.Role{keyring.Registrar, keyring.Treasurer, keyring.Operator} {
		for _, key := range role.Keys(held) {
			if !slices.Contains(role.Keys(next), key) {
				p.Line("  %s\t%s leaves office", role.Name, key)
			}
		}
		for _, key := range role.Keys(next) {
			if !slices.Contains(role.Keys(held), key) {
				p.Line("  %s\t%s", role.Name, key)
			}
		}
	}
}

func nameIn(region *charter.Region, id charter.NodeID) string {
	if region.Spare(id) != nil {
		return fmt.Sprint("spare ", id)
	}
	return fmt.Sprint("node ", id)
}

// describeKeptKeys tells a restart from the cure for stolen keys. No signer knows the
// old keys by sight, so a list of keys would not.
func describeKeptKeys(p *describe.Page, held, next *charter.Region) {
	var kept uint64
	for _, node := range next.Nodes {
		if slices.ContainsFunc(held.Machines(), func(old charter.Node) bool { return old.CheckpointKey == node.CheckpointKey }) {
			kept++
		}
	}
	if kept > 0 {
		p.Line("  It keeps %s, so it is no cure for stolen keys.", describe.Count(kept, "checkpoint key"))
	} else if len(held.Nodes) > 0 {
		p.Line("  All its checkpoint keys are new, and the old ones become void.")
	}
}

func DescribeOfficers(region charter.Region) string {
	return fmt.Sprintf("%s, %s and %s", describe.Count(len(region.Registrars), "registrar"), describe.Count(len(region.Treasurers), "treasurer"), describe.Count(len(region.Operators), "operator"))
}

func describeTreasuryLimit(currency charter.Currency, limit charter.Amount) string {
	return fmt.Sprintf("One officer alone may spend %s a day from a treasury. More takes a second treasurer or a registrar.", currency.Format(limit))
}
