package audit

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// A purse remembers what its home has revoked or frozen, since home may forget. The archive does not show
// quite which words the ledger followed, nor in what order. So the audit demands only what is true of every such order.

// A naming is a key that some word of one generation gives as revoked.
type naming struct {
	key        charter.KeyHash
	generation uint32
}

// A saying is a visitor change, a credited load or an adoption, as far as it bears on a freeze.
type saying struct {
	rank           uint64
	generation     uint32
	frozen, fenced bool
	adoption       bool
	// afterRisk is set if an earlier record of its slice could have halted the stream.
	afterRisk bool
	change    *word
}

// noteNamed takes the word at an index of either stream. A load counts for nothing unless it was credited.
func (p *purse) noteNamed(index uint64, revoked []charter.KeyHash, counts bool) {
	for _, hash := range revoked {
		if p.named == nil {
			p.named = map[naming]bool{}
		}
		named := naming{hash, generationOf(index)}
		p.named[named] = p.named[named] || counts
	}
}

func mayHaltItsStream(record certificate.Control) bool {
	switch record.(type) {
	case certificate.CancelRequest, certificate.Outcome:
		return true
	}
	return false
}

// A homeland is what the audit knows of one peer, for judging its members' purses.
type homeland struct {
	restarts
	// roomy is set if no word of its can have found no room to open a purse.
	roomy bool
}

func (d *deep) homelands() map[charter.RegionID]homeland {
	purses := map[charter.RegionID]int{}
	for home, current := range d.purses {
		purses[home.Region] += len(current.purse.purses)
	}
	own := d.newest().Region(d.report.Region)
	canOpen := int(d.totals.Accounts) < charter.MaxAccounts && own.Generation < charter.NumberedGenerations
	all := map[charter.RegionID]homeland{}
	for region, count := range purses {
		all[region] = homeland{restartsOf(d.newest(), region, own.ID), canOpen && count < ledger.MaxPurses}
	}
	return all
}

// roomFrom returns a generation from which every word found the purse, or room for it. Room never
// comes back within a generation, so a credited load shows that there was some until then.
func (h homeland) roomFrom(p *purse) uint32 {
	if h.roomy {
		return 0
	}
	first := ^uint32(0)
	for _, s := range p.sayings {
		if s.change == nil && !s.adoption {
			first = min(first, s.generation)
		}
	}
	return first
}

// namedKeysStand reports whether home named each that the books hold, and they hold all that reached a purse.
func (d *deep) namedKeysStand(held map[ledger.NamedKey]uint32, homes map[charter.RegionID]homeland) bool {
	for named, generation := range held {
		a := d.row(named.Purse)
		if a == nil || a.purse == nil || a.purse.first != named.Purse {
			return false
		}
		_, said := a.purse.named[naming{named.Key, generation}]
		if !said || named.Since != lastBy(homes[a.row.Home.Region].cures, certificate.Floor(generation)) {
			return false
		}
	}
	for address, a := range d.purses {
		home := homes[address.Region]
		roomFrom := home.roomFrom(a.purse)
		for named, counts := range a.purse.named {
			since := lastBy(home.cures, certificate.Floor(named.generation))
			first, found := held[ledger.NamedKey{Purse: a.purse.first, Since: since, Key: named.key}]
			if counts && named.generation >= roomFrom && (!found || first > named.generation) {
				return false
			}
		}
	}
	return true
}

// A recollection is what one purse has been told, in order of rank, and what its row makes of that.
type recollection struct {
	homeland
	said     []saying
	freezes  int // its lines that say so
	held     ledger.Memory
	followed func(saying) bool // for certain
}

// memoriesStand holds to the archive the parts of purses' rows from which a confirmation lists freezes and doubted keys.
func (d *deep) memoriesStand(homes map[charter.RegionID]homeland) bool {
	for address, a := range d.purses {
		home := homes[address.Region]
		roomFrom := home.roomFrom(a.purse)
		r := recollection{homeland: home, said: a.purse.sayings, freezes: a.purse.freezes, held: d.view.Memory(a.row)}
		r.followed = func(s saying) bool {
			return s.generation >= roomFrom && !(s.afterRisk && d.mayHaveHalted(s.change))
		}
		slices.SortFunc(r.said, func(a, b saying) int { return cmp.Compare(a.rank, b.rank) })
		if r.inventsAnything() || r.dropsAFreeze() || r.dropsARetoldFreeze(d.level3) || slices.ContainsFunc(r.cures, r.dropsDoubtedKeys) {
			return false
		}
	}
	return true
}

func (r recollection) inventsAnything() bool {
	var top uint64
	if len(r.said) > 0 {
		top = r.said[len(r.said)-1].rank
	}
	return r.held.AsOf > top ||
		r.held.DoubtedAtLoss != lastBy(r.losses, r.held.DoubtedAtLoss) ||
		r.holdsAFreeze() && r.freezes == 0
}

func (r recollection) holdsAFreeze() bool {
	return r.held.Frozen || r.held.DoubtedFreeze || r.held.Retold
}

// dropsDoubtedKeys reports whether the row overlooks a loss that came before the first word after a cure.
func (r recollection) dropsDoubtedKeys(cure uint64) bool {
	first := ^uint64(0)
	spokenOf := false
	for _, s := range r.said {
		if began := certificate.Floor(s.generation); began >= cure {
			if s.adoption {
				return false
			}
			first = min(first, began)
			spokenOf = spokenOf || s.rank >= cure && r.followed(s)
		}
	}
	return cure > 0 && spokenOf && r.held.DoubtedAtLoss < lastBy(r.losses, first)
}

// dropsAFreeze reports whether the row overlooks the last freeze, though home lost history before it next spoke.
func (r recollection) dropsAFreeze() bool {
	began, end, certain := r.lastFreeze()
	if !certain {
		return false
	}
	next := ^uint64(0)
	fenced := ^uint32(0)
	for _, s := range r.said[end:] {
		next = min(next, certificate.Floor(s.generation))
		if s.fenced {
			fenced = min(fenced, s.generation)
		}
	}
	// A word from behind a fence leaves the freeze in place, and the next may then rightly thaw it.
	mayThaw := func(s saying) bool { return s.adoption || !s.fenced && s.generation >= fenced }
	if lastBy(r.losses, next) < r.said[end-1].rank || slices.ContainsFunc(r.said[end:], mayThaw) {
		return false
	}
	voided := lastBy(r.cures, ^uint64(0)) >= r.said[began].rank
	return !r.held.Frozen && !(voided && r.held.DoubtedFreeze)
}

// dropsARetoldFreeze reports whether the row has no trace of any freeze after which home lost history before it next spoke.
// Only an adoption, or a word that came before level 3, may leave none.
func (r recollection) dropsARetoldFreeze(activation ledger.Step) bool {
	thawed := map[uint64]bool{} // by rank, since a liar may say both
	for _, s := range r.said {
		thawed[s.rank] = thawed[s.rank] || !s.frozen
	}
	next := ^uint64(0)
	for _, s := range slices.Backward(r.said) {
		if !thawed[s.rank] && lastBy(r.losses, next) >= s.rank && r.followed(s) {
			return !r.holdsAFreeze()
		}
		if s.adoption || !activation.Taken || s.change != nil && s.change.archived < activation.Archived {
			break
		}
		next = min(next, certificate.Floor(s.generation))
	}
	return false
}

// lastFreeze finds the last run of sayings that tell of a freeze. It is certain to have frozen
// the purse if its last was followed, or if the purse has a line for every run.
func (r recollection) lastFreeze() (began, end int, certain bool) {
	runs := 0
	for i, s := range r.said {
		if i > 0 && s.rank == r.said[i-1].rank && s.frozen != r.said[i-1].frozen {
			return 0, 0, false // Only a liar says both, and whichever came last has won.
		}
		if !s.frozen {
			continue
		}
		if runs == 0 || end != i {
			began = i
			runs++
		}
		end = i + 1
	}
	return began, end, runs > 0 && (r.freezes == runs || r.followed(r.said[end-1]))
}
