package cli

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// What a person signs is put into words here, from the bytes that they sign.
// Text that a drafter chose is quoted, so that it cannot pass for ours.

func (s *session) describe(o order.Order) string {
	region := s.regionName(o.Region)
	local := func(account charter.AccountID) string {
		return s.charter.FormatAddress(charter.Address{Region: o.Region, Account: account})
	}
	if draft := soleDraft(o); draft != nil {
		return "A proposal, for a second officer: " + s.describe(draft.Order)
	}
	switch body := o.Body.(type) {
	case order.Pay:
		return fmt.Sprintf("%s pays %s to %s.", local(o.Account), s.money(body.Amount), s.charter.FormatAddress(body.To))
	case order.PayMany, order.PayRun:
		return fmt.Sprintf("%s pays a payroll of %s, in %s.", local(o.Account), s.money(order.Commits(body)), count(len(order.PaymentsOf(body, o.Region)), "row"))
	case order.Refund:
		return fmt.Sprintf("%s refunds %s of line %d.", local(o.Account), s.money(body.Amount), body.Posting)
	case order.LoadPurse:
		return fmt.Sprintf("%s loads its purse in %s with %s.", local(o.Account), s.regionName(body.Region), s.money(body.Amount))
	case order.Standing:
		return fmt.Sprintf("%s tops its purse in %s up to %s when it falls below %s, by at most %s in all.",
			local(o.Account), s.regionName(body.Region), s.money(body.High), s.money(body.Low), s.money(body.Cap))
	case order.EndStanding:
		return fmt.Sprintf("%s ends its standing allowance in %s.", local(o.Account), s.regionName(body.Region))
	case order.SendHome:
		return fmt.Sprintf("%s sends home the purse in %s.", local(o.Account), s.regionName(body.Region))
	case order.Cancel:
		return fmt.Sprintf("%s cancels its export number %d to %s.", local(o.Account), body.Index, s.regionName(body.Destination))
	case order.AddKey:
		if body.ReadOnly {
			return fmt.Sprintf("%s adds the key %s, to read only.", local(o.Account), body.Key)
		}
		return fmt.Sprintf("%s adds the key %s.", local(o.Account), body.Key)
	case order.RevokeKey:
		return fmt.Sprintf("%s revokes the key %s.", local(o.Account), body.Key)
	case order.ConfineKey:
		return fmt.Sprintf("%s lets the key %s only pay, under a daily limit.", local(o.Account), body.Key)
	case order.SetLimit:
		return fmt.Sprintf("%s asks for %s.", local(o.Account), s.describeDaily(body.Daily))
	case order.GrantLimit:
		return fmt.Sprintf("Give %s %s.", local(body.Account), s.describeDaily(body.Daily))
	case order.Freeze:
		if body.Frozen {
			return fmt.Sprintf("Freeze %s.", local(body.Account))
		}
		return fmt.Sprintf("Thaw %s.", local(body.Account))
	case order.Close:
		return fmt.Sprintf("Close %s to payments, for good.", local(body.Account))
	case order.Open:
		return fmt.Sprintf("Open %s in %s: %s.", count(len(body.Members), "account"), region,
			describeEach(body.Members, func(m order.Member) string { return fmt.Sprintf("%q with the key %s", m.Name, m.Key) }))
	case order.Invite:
		return fmt.Sprintf("Invite %q to %s, by the invitation %s.", body.Name, region, body.Invitation)
	case order.Withdraw:
		return fmt.Sprintf("Withdraw the invitation %s.", body.Invitation)
	case order.Enrol:
		return fmt.Sprintf("Use an invitation to open an account in %s, with the key %s.", region, body.Key)
	case order.FileCards:
		return fmt.Sprintf("File %s: %s.", count(len(body.Cards), "card"),
			describeEach(body.Cards, func(c order.Card) string {
				return fmt.Sprintf("%s has number %q and phone %q", local(c.Account), c.Number, c.Phone)
			}))
	case order.Note:
		if body.Errand == order.Search {
			return fmt.Sprintf("Put on record a search for %q.", body.Text)
		}
		return fmt.Sprintf("Put on record the %s of %s: %q.", body.Errand, local(body.Account), body.Text)
	case order.Propose:
		return fmt.Sprintf("A proposal of %s, for a second officer: %q.", local(o.Account), body.Title)
	case order.Recover:
		return fmt.Sprintf("Replace every key of %s with %s.", local(body.Account), body.Key) + describeReplaces(body.Replaces)
	case order.SetBudget:
		return fmt.Sprintf("Allow %s %d times the standard budget.", local(body.Account), body.Times)
	case order.Issue:
		return fmt.Sprintf("Issue number %d of %s: create %s in its treasury.", body.Number, region, s.money(body.Amount))
	case order.Reconcile:
		return s.describeReconcile(o.Region, body)
	case order.SetCap:
		if body.Cap == 0 {
			return fmt.Sprintf("Lift the cap on what %s takes in from %s. That leaves %s.", region, s.regionName(body.Source), s.describeNetworkCap()) + describeReplaces(body.Replaces)
		}
		return fmt.Sprintf("From now, %s takes in at most %s net from %s.", region, s.money(body.Cap), s.regionName(body.Source)) + describeReplaces(body.Replaces)
	}
	return fmt.Sprintf("An order of %s, of kind %s.", local(o.Account), o.Body.Kind())
}

func describeEach[Item any](items []Item, describe func(Item) string) string {
	described := make([]string, len(items))
	for i, item := range items {
		described[i] = describe(item)
	}
	return strings.Join(described, "; ")
}

// describeDraft adds the terms that every order has.
func (s *session) describeDraft(o order.Order) string {
	giver := s.charter.FormatAddress(charter.Address{Region: o.Region, Account: o.Account})
	text := fmt.Sprintf("%s\nIt is order %s of %s, in generation %d, on network %s.\nIt is void after %s.",
		s.describe(o), o.ID, giver, o.Generation, o.Network, describeDeadline(o))
	if !o.Seen.IsZero() {
		text += fmt.Sprintf("\nIt is refused unless what it changes still has the version %s.", order.ID(o.Seen))
	}
	if o.Relayed {
		text += "\nIt is for another to send, who is not told the balance."
	}
	if _, replaceable := order.SubjectOf(o.Body); replaceable {
		text += fmt.Sprintf("\nThe next such order must name its digest, %s.", o.Digest())
	}
	return text
}

func describeFingerprint(c *charter.Charter) string {
	return fmt.Sprintf("The founding charter's fingerprint is %s.", c.Fingerprint())
}

func describeCharter(c *charter.Charter) string {
	var p page
	describeTerms(&p, c)
	for _, region := range c.Regions {
		describeRegion(&p, &charter.Region{}, &region)
		if c.Number == 0 && c.Level >= charter.GateFollowerCard && region.Follower == (charter.Key{}) {
			p.line("  It has %s.", noFollower)
		}
	}
	return strings.TrimSuffix(p.String(), "\n")
}

// describeTerms says all that a charter does but for its regions.
func describeTerms(p *page, c *charter.Charter) {
	p.line("%q, network %s, with %s.", c.Name, c.Network, count(c.Number, "amendment"))
	p.line("It is at level %d.", c.NetworkLevel())
	if c.InflowCap != 0 {
		p.line("No region takes more than %s from another, net, until the trustees renew that cap.", c.Currency.Format(c.InflowCap))
	}
	if c.TreasuryLimit != 0 {
		p.line("%s", describeTreasuryLimit(c.Currency, c.TreasuryLimit))
	}
	p.line("Its currency is %s, with %d decimals.", c.Currency.Code, c.Currency.Decimals)
	p.line("Members' devices trust the authority whose authority.crt has the SHA-256 %x.", sha256.Sum256([]byte(c.Authority)))
	p.line("A region that was off for more than %v waits for its operator, and a restored one waits as long before it spends.", c.MaxOutage())
	for _, region := range c.Regions {
		if hash, migrated := c.Openings[region.ID]; migrated {
			p.line("%s begins from the books of an earlier release, whose opening has the SHA-256 %x.", region.Name, hash[:])
		}
	}
	for _, hash := range c.Former {
		p.line("An amendment of the charter %x is from before the migration, and is ignored.", hash[:])
	}
	if c.NumberedInOrder > 0 {
		p.line("It is FOR A REHEARSAL: each region numbers %s in order, and would give those addresses to others after a rollback.", count(int(c.NumberedInOrder), "account"))
	}
	describeTrustees(p, c.Trustees)
}

func describeAmendment(before *charter.Charter, amendment charter.Amendment) string {
	var p page
	p.line("Amendment %d: %q", amendment.Number, amendment.Reason)
	p.line("It amends the charter %s, of network %s.", amendment.Amends, amendment.Network)
	if amendment.Mends {
		p.line("It says that every branch of the charter has been brought to that hash, and ends the alarm about earlier forks.")
	}
	for _, rival := range amendment.Rivals {
		p.line("It vouches for the amendment %s, of one of those branches. A backup that holds it may be restored.", rival)
	}
	if amendment.Level != 0 {
		p.line("It SWITCHES THE NETWORK to level %d, which cannot be undone.", amendment.Level)
	}
	if amendment.InflowCap != 0 {
		p.line("From now, no region takes more than %s from another, net, unless that pair has a cap of its own.", before.Currency.Format(amendment.InflowCap))
	}
	if amendment.TreasuryLimit != 0 {
		p.line("%s", describeTreasuryLimit(before.Currency, amendment.TreasuryLimit))
	}
	for _, a := range amendment.Activations {
		p.line("  %s has activated	by the word of node %d, in epoch %d: %.4x", before.RegionName(a.Region), a.Node, a.Epoch, sha256.Sum256(a.Signature[:]))
	}
	if amendment.Trustees != nil {
		describeTrustees(&p, *amendment.Trustees)
	}
	if amendment.Authority != "" {
		p.line("It REPLACES THE AUTHORITY, with that whose authority.crt has the SHA-256 %x. Every node needs a certificate from it, and every phone must install it.",
			sha256.Sum256([]byte(amendment.Authority)))
	}
	if next := amendment.Region; next != nil {
		held := before.Region(next.ID)
		if held == nil {
			held = &charter.Region{}
			p.line("It adds a region.")
		} else if held.Name != next.Name {
			p.line("It REMOVES %s, and gives its id to %s. Sign it only to mend a fork, and only if %[1]s has never run.", held.Name, next.Name)
			held = &charter.Region{}
		}
		describeRegion(&p, held, next)
	}
	if amendment.Fence != 0 {
		p.line("It is for the restore behind fence %d, and for no other. Any other copy of the region stops taking payments: never sign this for a rehearsal.", amendment.Fence)
	} else if before.RestartedBy(amendment) {
		p.line("It names no fence, so it is for a fork or a theft. It cannot help to lift the fence of a restored region.")
	}
	if amendment.StolenSince != 0 {
		p.line("It says that the keys were stolen no earlier than %s. No older payment is undone as forged unless it is approved by name.", amendment.StolenSince.UTC().Format("2006-01-02 15:04:05.999 MST"))
	}
	if amendment.Destroyed {
		p.line("It states that the region's former machines are DESTROYED. If three can start, members may spend the same money twice.")
	}
	return strings.TrimSuffix(p.String(), "\n")
}

func describeTrustees(p *page, trustees charter.Trustees) {
	p.line("Any %d of these trustees decide:", trustees.Quorum)
	for _, key := range trustees.Keys {
		p.line("  %s", key)
	}
}

const noFollower = "NO BACKUP FOLLOWER, so a fire can undo payments and revocations that it has confirmed"

// describeRegion lists what differs from the entry that was held before.
func describeRegion(p *page, held, next *charter.Region) {
	p.line("Region %d, %s, at %q:", next.ID, next.Name, next.Hostname)
	if next.Generation != held.Generation {
		p.line("  Its streams with every other region begin afresh, as generation %d.", next.Generation)
		describeKeptKeys(p, held, next)
	}
	for _, node := range held.Nodes {
		if next.Node(node.ID) == nil {
			p.line("  node %d\tis retired", node.ID)
		}
	}
	for _, node := range next.Nodes {
		if !slices.Contains(held.Nodes, node) {
			p.line("  node %d\tAPI %q, peer %q, link %q", node.ID, node.API, node.Peer, node.Link)
			p.line("\tcheckpoint %s", node.CheckpointKey)
			p.line("\tTLS        %s", node.TLSKey)
			p.line("\tcargo      %s", node.CargoKey)
		}
	}
	switch none := (charter.Key{}); {
	case next.Follower != none && next.Follower != held.Follower:
		p.line("  follower\t%s", next.Follower)
	case next.Follower == none && held.Follower != none:
		p.line("  It is left with %s.", noFollower)
	}
	for _, role := range []role{registrar, treasurer, operator} {
		for _, key := range role.keys(held) {
			if !slices.Contains(role.keys(next), key) {
				p.line("  %s\t%s leaves office", role.name, key)
			}
		}
		for _, key := range role.keys(next) {
			if !slices.Contains(role.keys(held), key) {
				p.line("  %s\t%s", role.name, key)
			}
		}
	}
}

// describeKeptKeys tells a restart from the cure for stolen keys. No signer knows the
// old keys by sight, so a list of keys would not.
func describeKeptKeys(p *page, held, next *charter.Region) {
	var kept uint64
	for _, node := range next.Nodes {
		if slices.ContainsFunc(held.Nodes, func(old charter.Node) bool { return old.CheckpointKey == node.CheckpointKey }) {
			kept++
		}
	}
	if kept > 0 {
		p.line("  It keeps %s, so it is no cure for stolen keys.", count(kept, "checkpoint key"))
	} else if len(held.Nodes) > 0 {
		p.line("  All its checkpoint keys are new, and the old ones become void.")
	}
}

func describeDeadline(o order.Order) string {
	deadline := o.NotAfter.UTC().Format(time.RFC3339Nano)
	if o.Era != 0 {
		return fmt.Sprintf("%s, or the end of era %d", deadline, o.Era)
	}
	return deadline
}
