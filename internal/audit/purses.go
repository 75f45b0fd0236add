package audit

import (
	"math"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A purse's keys are whatever its home last said. The archive has every such word,
// but not when it came. It does have them in order, so a line that one slice caused
// shows that all earlier slices had been taken in. The audit counts a word as heard
// from the first line that shows it, and so never blames an order that came before.

// A traveller is what all the purses of one home account have been told.
type traveller struct {
	purses  map[charter.Anchor]*account
	first   charter.AccountID
	heard   word    // the highest in rank that they must have followed
	unheard []*word // the visitor changes, in the order of the archive
	// perhapsHeard is the highest in rank of the changes that the ledger followed, unless a halt came first.
	perhapsHeard word
	// named are the keys that any word in the archive names as revoked. Each is false if only loads that were not credited do.
	named map[naming]bool
	// sayings are all that may have given a purse a rank, and freezes counts the lines by which home froze one.
	sayings []saying
	freezes int
}

type purse struct {
	*traveller
	frozen       bool // at home, by its lines
	loaded       bool
	admitted     map[charter.Key]bool // by the whole archive
	recalls      []recall             // in the archive, after the last that has sent it home
	obeyed       recall               // that last one
	emptied      bool                 // by an order, since its last load
	highestStamp uint64
	// owed is the most that may go home with no new recall: what has come back stranded, by a correction, or for a debt.
	owed charter.Amount
	// trips are those of its loads, as far as they show that some may have been merged.
	trips []uint64
	level1Purse
}

// A word is the state of a purse's home account, from a load or a visitor change.
type word struct {
	purse    *account
	rank     uint64
	keys     []charter.Key
	revoked  []charter.KeyHash
	frozen   bool
	limit    certificate.Limit
	confined []charter.Key

	// These are of a visitor change only.
	fenced   bool
	archived uint64
	index    uint64
}

// changes are the visitor changes to all purses that may not have been heard yet,
// in the order of the archive.
type changes []*word

func (w *word) hear() {
	if p := w.purse.purse; w.rank >= p.heard.rank {
		p.heard = *w
	}
}

// keysOf returns the keys that a word lets one of its account's purses have. It retires those that it does not name.
func (w *word) keysOf(a *account) []charter.Key {
	if w.purse != a {
		return nil
	}
	return w.keys
}

// spends reports whether a key has the right, at this point of the history.
func (a *account) spends(key charter.Key) bool {
	return slices.Contains(a.keys, key) && (a.purse == nil || a.mayBeListed(key))
}

// mayBeListed reports whether a key is in the last word that a purse has followed, whichever that was.
func (a *account) mayBeListed(key charter.Key) bool {
	heard, perhaps := &a.purse.heard, &a.purse.perhapsHeard
	return slices.Contains(heard.keysOf(a), key) || perhaps.rank > heard.rank && slices.Contains(perhaps.keysOf(a), key)
}

func (a *account) followsHome() bool {
	heard := &a.purse.heard
	isUnlisted := func(key charter.Key) bool { return !a.mayBeListed(key) }
	return !slices.ContainsFunc(a.keys, isUnlisted) && (a.purse.frozen || !heard.frozen || heard.purse != a)
}

// mention returns the purse that a record names. If there was no room for that, it returns one with no row.
func (d *deep) mention(home charter.Address, anchor charter.Anchor) *account {
	if a := d.purseFor(home, anchor); a != nil {
		a.opened = true
		return a
	}
	if current := d.purses[home]; current != nil {
		return &account{purse: &purse{traveller: current.purse.traveller}}
	}
	return &account{purse: &purse{traveller: new(traveller)}}
}

// notePurses finds out which rows that claim to be purses are, and queues the changes to them.
func (d *deep) notePurses(s *certificate.Slice, archived uint64) {
	source := s.Stream().Source
	mentioned := func(home charter.AccountID, anchor charter.Anchor) *account {
		return d.mention(charter.Address{Region: source, Account: home}, anchor)
	}
	for i := range s.Exports() {
		if export := &s.Exports()[i]; isLoad(export.Purpose) {
			rank := min(export.KeysAsOf, certificate.Ceiling(s.Records().First))
			loaded := mentioned(export.Payer, export.Anchor())
			d.readDeed(loaded, d.mayBeOfLevel1(s.Stream(), s.Records().First+uint64(i)), export.Keys, export.Deed())
			loaded.purse.cure.noteWord(rank, export.Keys)
			loaded.purse.noteNamed(s.Records().First, export.Revoked, false)
		}
	}
	t := d.tradeWith(source)
	mayHalt := slices.IndexFunc(s.Controls(), mayHaltItsStream)
	for i, record := range s.Controls() {
		index := s.Records().First + uint64(i)
		if !once(&t.controls, index) {
			continue
		}
		t.lastControl[generationOf(index)] = archived
		switch record := record.(type) {
		case certificate.Switched:
			if t.level1End == nil && (mayHalt < 0 || i < mayHalt) {
				t.level1End = map[certificate.Kind]uint64{certificate.Exports: record.Exports, certificate.Controls: index}
			}
		case certificate.AllRestated:
			if end, said := t.restated[generationOf(index)]; !said || index < end {
				t.restated[generationOf(index)] = index
			}
		case certificate.KeyHistory:
			if a := d.purseFor(charter.Address{Region: source, Account: record.Home}, charter.Anchor{}); a != nil {
				a.purse.histories = append(a.purse.histories, ledger.KeyHistory{Index: index, Keys: record.Keys})
			}
		case certificate.Standing:
			mentioned(record.Account, charter.Anchor{})
		case certificate.SendHome:
			if step := d.levels.Switch4; !step.Taken || archived < step.Archived { // Later ones are ignored.
				mentioned(record.Home, charter.Anchor{}).purse.noteSendHome(index, record)
			}
		case certificate.RevocationReport:
			d.hearReport(source, record)
		case certificate.Recall:
			mentioned(record.Home, record.Anchor).purse.noteRecall(d.stampWithin(source, index, record.Stamp))
		case certificate.VisitorChange:
			w := &word{mentioned(record.Home, record.Anchor), index + 1, record.Keys, record.Revoked, record.Frozen, record.Limit, record.Confined.Among(record.Keys), record.Fenced, archived, index}
			d.readDeed(w.purse, d.mayBeOfLevel1(s.Stream(), index), record.Keys, record.Deed)
			w.purse.purse.unheard = append(w.purse.purse.unheard, w)
			w.purse.purse.cure.noteWord(w.rank, w.keys)
			w.purse.purse.noteNamed(index, w.revoked, true)
			w.purse.purse.sayings = append(w.purse.purse.sayings, saying{
				rank: w.rank, generation: generationOf(index), frozen: w.frozen, fenced: record.Fenced,
				afterRisk: 0 <= mayHalt && mayHalt < i, change: w,
			})
			d.changes = append(d.changes, w)
		}
	}
}

// hearBefore hears the changes in the slices before one.
func (d *deep) hearBefore(archived uint64) {
	for len(d.changes) > 0 && d.changes[0].archived < archived {
		d.hearNext()
	}
}

func (d *deep) hearNext() {
	w := d.changes[0]
	d.changes = d.changes[1:]
	w.purse.purse.unheard = w.purse.purse.unheard[1:]
	if p := w.purse.purse; !d.mayHaveHalted(w) {
		w.hear()
	} else if w.rank > p.perhapsHeard.rank {
		p.perhapsHeard = *w
	}
}

// hearLoad passes over a load that such a change may have outranked, if the purse's keys show that it did.
func (w *word) hearLoad() {
	if w.rank >= w.purse.purse.perhapsHeard.rank || among(w.purse.keys, w.keys) {
		w.hear()
	}
}

// mayHaveHalted reports whether the ledger may rightly have passed a change over. A
// record that halts its stream does so in mid-slice, and no other slice follows in that generation.
func (d *deep) mayHaveHalted(w *word) bool {
	home := w.purse.row.Home.Region
	generation := generationOf(w.index)
	if d.tradeWith(home).lastControl[generation] != w.archived {
		return false
	}
	peer, _ := d.view.Peer(home)
	return peer.Halted() || generation < peer.Generation
}

// checkNewsFromHome demands a word of home's for a line that changes a purse's keys, or
// freezes or thaws it. Load is the one that was credited next, if any.
func (d *deep) checkNewsFromHome(p *ledger.Posting, load *word) {
	a := d.account(p.Account)
	if a == nil || a.purse == nil {
		d.unexplained(p)
		return
	}
	due := ledger.Posting{Account: p.Account, Time: p.Time, Kind: p.Kind, Counterparty: a.row.Home}
	var key charter.Key
	if p.Kind == ledger.KeyAdded || p.Kind == ledger.KeyRevoked {
		_ = key.UnmarshalText([]byte(p.Memo)) // If it is no key, the memo will not be the one due.
		due.Memo = key.String()
	}
	var says func(*word) bool
	switch p.Kind {
	case ledger.KeyAdded:
		says = func(w *word) bool {
			return slices.Contains(w.keysOf(a), key) && !a.everHeld(key) && a.purse.admitted[key]
		}
	case ledger.KeyRevoked:
		says = func(w *word) bool { return !slices.Contains(w.keysOf(a), key) && a.holds(key) }
	default:
		// A word from behind a fence keeps a freeze, which a new purse then takes over.
		freezes, mayTakeOver := p.Kind == ledger.Frozen, len(a.purse.purses) > 1 && a.purse.freezes > 0
		says = func(w *word) bool {
			return freezes != a.purse.frozen && (w.frozen == freezes || w.fenced && mayTakeOver)
		}
	}
	revokedAgain := p.Kind == ledger.KeyRevoked && a.holds(key) && slices.Contains(a.purse.disowned, key)
	if !sameLine(p, due) || !revokedAgain && !d.homeSaid(a, says, load) {
		d.unexplained(p)
		return
	}
	switch p.Kind {
	case ledger.KeyAdded:
		a.keys = append(a.keys, key)
	case ledger.KeyRevoked:
		a.drop(key)
	default:
		a.purse.frozen = p.Kind == ledger.Frozen
		if a.purse.frozen {
			a.purse.freezes++
		}
	}
}

// homeSaid looks for the earliest word that says something and had not been outranked.
func (d *deep) homeSaid(a *account, says func(*word) bool, load *word) bool {
	rank := a.purse.heard.rank
	if rank > 0 && says(&a.purse.heard) || load != nil && load.purse.purse.traveller == a.purse.traveller && load.rank >= rank && says(load) {
		return true
	}
	for _, w := range a.purse.unheard {
		if w.rank >= rank && says(w) {
			for d.changes[0] != w {
				d.hearNext()
			}
			d.hearNext()
			w.hear() // Its line shows that no halt came first.
			return true
		}
		if !d.mayHaveHalted(w) {
			rank = max(rank, w.rank)
		}
	}
	return false
}

// adoptionBy returns the word that an order stands for, if it recovers a purse. That retires any other.
func (d *deep) adoptionBy(signed *order.Signed, receipt ledger.Receipt) *word {
	recovery, recovers := signed.Body.(order.Recover)
	if !recovers || receipt.Refusal != ledger.Accepted {
		return nil
	}
	if a := d.account(recovery.Account); a != nil && a.purse != nil {
		return &word{purse: a, rank: math.MaxUint64}
	}
	return nil
}

// adoptPurse demands of a purse's recovery that home had restated all its purses in the
// generation that the line names, and had not been heard to speak of this one since that began.
func (d *deep) adoptPurse(r *ruling, a *account, key charter.Key) {
	var generation uint32
	if len(d.unclaimed) > 0 {
		generation = generationOf(d.unclaimed[0].Index)
	}
	rank := certificate.Floor(generation)
	end, restated := d.tradeWith(a.row.Home.Region).restated[generation]
	spokenOf := a.purse.heard.rank > rank || slices.ContainsFunc(a.purse.unheard, func(w *word) bool { return rank < w.rank && w.index < end })
	d.forbid(r, !restated || spokenOf, "the purse's keys were its home's to give")
	a.purse.heard = word{purse: a, rank: rank, keys: []charter.Key{key}, limit: a.limit}
	a.purse.frozen = false
	a.purse.admit(key)
	a.purse.sayings = append(a.purse.sayings, saying{rank: rank, generation: generation, adoption: true})
	r.post(ledger.Posting{Account: a.row.ID, Kind: ledger.Recovered, Counterparty: d.here(r.Account), Index: rank, Memo: key.String()})
}
