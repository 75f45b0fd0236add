package adversary

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// forgeStatement changes the robbed region's own, and may hand it back to its author.
func (t *thief) forgeStatement(victim *region) {
	for range tries {
		statement := t.region(robbed).Statement(t.Now)
		statement.Epoch = t.epochToClaim()
		statement.Number += t.Uint64N(50)
		if t.chance(t.wild) {
			statement.Number = t.boundary()
		}
		pair := statement.Pair(victim.ID)
		t.mutate(at(pair))
		if !t.chance(t.sloppy) {
			pair.ExportsMark = markOf(victim, certificate.Exports, pair.ExportsReceived.Last().End)
			pair.ControlsMark = markOf(victim, certificate.Controls, pair.ControlsReceived.Last().End)
		}
		if t.chance(0.5) {
			t.mutate(at(statement))
		}
		raw := statement.Seal(t.sign(statement, statement.Epoch))
		if _, err := certificate.ReopenNotice(raw); err != nil {
			continue
		}
		t.coverage.sent(*statement)
		t.log("forged %s", brief(*statement))
		to := pick(t.dice, victim, victim, victim, t.region(robbed))
		t.forgeLine(to, *statement)
		if t.send(to, raw) {
			t.coverage.taken(*statement)
		}
		// The ledger also drops a statement by keys since replaced, but an audit has only this check.
		if _, err := certificate.OpenNotice(to.Charter(), raw); err == nil && t.voidAt(to) {
			fail("after the cure, a statement under the old keys is believed")
		}
		audit.Statements(to.Charter(), append(to.Notices(), raw)) // It may find anything, but not panic.
		to.View.Held(robbed)
		return
	}
}

// forgeSeal gets a seal into a log, as only one of that region's nodes could. It must count
// nowhere but at home. A volume is closed first, so later cargo meets history that is out of reach.
func (t *thief) forgeSeal(victim *region) {
	to := pick(t.dice, victim, t.region(robbed))
	seal := certificate.VolumeSeal{Network: to.Charter().Network, Region: robbed, Epoch: t.epochToClaim(), Number: to.OpenVolume()}
	t.entry(to, "the close of a volume", 0, func() { to.CloseVolume(seal.Number) })
	if t.chance(0.7) {
		t.mutate(at(&seal))
	}
	t.coverage.sent(seal)
	t.log("forged %s", brief(seal))
	raw := seal.Seal(t.sign(seal, seal.Epoch))
	var err error
	t.entry(to, "a seal", len(raw), func() { err = to.ApplySeal(raw) })
	switch {
	case err != nil:
	case to.ID != robbed || t.voidAt(to) || to.SealedVolumes() >= to.OpenVolume():
		fail("r%d takes the seal %+v", to.ID, seal)
	default:
		t.coverage.taken(seal)
	}
}

func markOf(victim *region, kind certificate.Kind, size uint64) uint64 {
	root, _ := victim.View.Root(victim.Stream(robbed, kind), size)
	return certificate.Mark(root)
}

// forgeConfirmation lies to trustees who are working out a victim's corrections. They
// sign whatever it asks for, proved or not, and a copy of the victim's books takes it.
func (t *thief) forgeConfirmation(victim *region) {
	var held recovery.Confirmations
	source := t.region(robbed)
	if err := held.Add(victim.Charter(), victim.Confirm(source.Region)); err != nil {
		return
	}
	for _, outward := range []bool{true, false} {
		page, proofs, err := source.View.Confirm(source.Charter(), ledger.Page{Peer: victim.ID, Outward: outward})
		if err != nil {
			return // No generation has been closed.
		}
		t.observe(*page)
		page.Epoch = t.epochToClaim()
		t.addEntries(page)
		if t.chance(0.5) {
			t.mutate(at(page))
		}
		t.coverage.sent(*page)
		if held.Add(victim.Charter(), page.Seal(t.sign(page, page.Epoch), proofs)) != nil {
			return
		}
		if t.voidAt(victim) {
			fail("after the cure, a confirmation under the old keys is believed")
		}
		t.log("forged %s", brief(*page))
	}
	plan := recovery.Corrections(victim.Charter(), victim.ID, &held)
	asked := slices.Concat(plan.Corrections, plan.Unproved, plan.Disputed)
	if len(asked) == 0 {
		return
	}
	t.coverage.taken(certificate.Confirmation{})
	for _, c := range plan.Corrections {
		root, made := t.made[exportName{victim.ID, c.Peer, c.Index}]
		if c.Remedy == order.ChargePayer && (!made || certificate.Mark(root) != c.Mark) {
			fail("r%d would charge a member for an export that it never made: %+v", victim.ID, c)
		}
	}
	copied := t.Open(victim.ID, victim.Books.Clone())
	for _, reconcile := range recovery.Orders(asked, "on a thief's word") {
		copied.AsTrustees(reconcile)
	}
	// They sign the adjustments too, of which the ledger may refuse any.
	for _, reconcile := range must(recovery.Round(context.Background(), victim.Charter(), victim.ID, &held, copied.Books, recovery.ApproveAll)).Orders("on a thief's word") {
		copied.AsTrustees(reconcile)
	}
	copied.Restart(copied.Books) // Books that do not add up do not open.
}

func (t *thief) addEntries(page *certificate.Confirmation) {
	var more []certificate.Entry
	t.fill(at(&more), "")
	for _, entry := range more {
		if !page.Outward {
			entry.State = certificate.Paid
		}
		entry.Index %= page.Covers.End
		if entry.Amount.Payable() {
			page.Entries = append(page.Entries, entry)
		}
	}
	slices.SortFunc(page.Entries, certificate.CompareEntries)
}

// forgeLine has half of his statements preceded by a line: their own, or that of an earlier one about fewer peers.
func (t *thief) forgeLine(to *region, statement certificate.Statement) {
	pair := statement.Pair(to.ID)
	if pair == nil || statement.Number%2 == 0 {
		return
	}
	if statement.Number%4 == 3 {
		statement.Number--
		statement.Pairs = []certificate.Pair{*pair}
	}
	raw := certificate.CutLine(statement.Seal(t.sign(&statement, statement.Epoch)), to.ID)
	if line, err := certificate.ReopenLine(raw); err == nil {
		t.coverage.sent(*line)
		t.send(to, raw)
	}
}
