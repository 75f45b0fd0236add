package ledger

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A Peer is this region's standing with one other. Its tallies are of the
// present generation of their streams.
type Peer struct {
	Region     charter.RegionID
	Generation uint32

	Exported, Delivered, Refunded certificate.Tally // ours to them
	Imported, Refused             certificate.Tally // theirs to us

	PendingCount  uint64
	PendingValue  charter.Amount
	OldestPending charter.Time // when that export was made; zero if there is none
	LastHeard     charter.Time // when something new last came

	// Cap, unless zero, bounds Inflow: the value imported from the peer less the
	// value delivered to it, since the trustees set the cap.
	Cap, Inflow charter.Amount
	Waiting     uint64 // exports that have arrived, and wait for room under the cap
	// Uncounted is set while Inflow may lack what a lost history took. The cap has no room meanwhile.
	Uncounted bool

	countBegan   charter.Time // when Inflow was last put at zero, from level 4
	countsOurs   uint64       // our exports below this index may be older than that
	countsTheirs uint64       // and theirs below this one may have arrived before it
	capOrdered   bool         // the trustees have set Cap, and these books have not been restored since
	capFilled    bool         // Inflow has been put at Cap for a lost history, and no cap set since
	sizes        [2]uint64    // of our streams, by kind
	shelved      [2]uint64    // their records below these have left the tables
	downtime     [2]uint64    // ours, when each got its last record
	haltedIn     [2]bool      // by kind
	haltedOut    bool
	unasked      certificate.Interval // holds the stranded exports not yet asked about
	early        uint64               // exports refused that have yet to arrive
	leastWaiting charter.Amount       // no waiting export is smaller; zero if none waits
	brought      charter.Amount       // imports less deliveries in this generation; see broughtBy
	epoch        uint32               // of the peer's keys in force
	keyLimits    []keyLimit           // on the peer's retired keys
	rotations    []keyLimit           // on our own: the last few of this generation
	// unrestated is one more than the first account whose purse at the peer has yet
	// to be restated in this generation, or zero when none is left.
	unrestated uint64
	// doubtedBelow is the first index after the peer's keys were last made void. What
	// earlier records said of its members' purses may have been a thief's word.
	doubtedBelow uint64
	vouching     vouching
	purses       uint64 // opened here in this generation
	sweep        sweep  // through the runs that hold those Waiting
}

func (p *Peer) code(c *coder) {
	number(c, &p.Region)
	number(c, &p.Generation, &p.epoch)
	list(c, &p.rotations, func(limit *keyLimit) { limit.code(c) })
	list(c, &p.keyLimits, func(limit *keyLimit) { limit.code(c) })
	number(c, &p.unrestated, &p.doubtedBelow, &p.purses, &p.sweep.next)
	number(c, &p.sweep.least)
	p.vouching.code(c)
	c.tally(&p.Exported, &p.Delivered, &p.Refunded, &p.Imported, &p.Refused)
	number(c, &p.PendingCount, &p.Waiting, &p.sizes[0], &p.sizes[1], &p.early, &p.unasked.First, &p.unasked.End)
	number(c, &p.shelved[0], &p.shelved[1], &p.downtime[0], &p.downtime[1])
	number(c, &p.PendingValue, &p.Cap, &p.Inflow, &p.leastWaiting, &p.brought)
	number(c, &p.OldestPending, &p.LastHeard)
	c.flag(&p.haltedIn[0], &p.haltedIn[1], &p.haltedOut, &p.sweep.all, &p.capOrdered, &p.capFilled)
	if c.more(p.Uncounted || p.countBegan != 0) {
		c.flag(&p.Uncounted)
	}
	if c.more(p.countBegan != 0) {
		number(c, &p.countBegan)
		number(c, &p.countsOurs, &p.countsTheirs)
	}
}

// Halted reports whether any stream to or from the peer is halted.
func (p *Peer) Halted() bool { return p.haltedOut || p.haltedIn != [2]bool{} }

// Peers returns the standing with every other region, in order of id.
func (v View) Peers() []Peer { return slices.Collect(rows[Peer](v, peerTable, nil, nil)) }

// Peer returns the standing with one other region.
func (v View) Peer(region charter.RegionID) (p Peer, found bool) {
	if v.live != nil {
		if held := v.live.peer(region); held != nil {
			return held.Peer, true
		}
		return p, false
	}
	found = v.get(peerTable, key(uint64(region)), &p)
	return p, found
}

// A peer adds what can be worked out from the books, and is too hot to be.
type peer struct {
	Peer
	unsaved   bool
	frontiers [2]certificate.Frontier  // of our streams
	salters   [2]*certificate.Salter   // likewise; nil until one is needed
	acked     [2]certificate.Intervals // what the peer has certified receiving of them
	settled   certificate.Intervals    // our exports that are no longer pending
	received  [2]certificate.Intervals // of the peer's streams: the duplicate state

	sweepsQueued bool  // some of its purses here wait to be swept
	unreconciled doubt // see [View.Unreconciled]
}

func (l *Ledger) loadPeer(standing Peer) *peer {
	p := &peer{Peer: standing, settled: l.view.indexes(settledTable, standing.Region, certificate.Exports)}
	p.sweepsQueued, p.unreconciled = l.view.hasQueuedSweeps(p.Region), l.view.doubtOf(p.Region)
	for _, kind := range kinds {
		p.frontiers[kind] = l.view.stream(p.Region, kind).frontier(p.sizes[kind])
		p.acked[kind] = l.view.indexes(ackedTable, p.Region, kind)
		p.received[kind] = l.view.indexes(receivedTable, p.Region, kind)
	}
	return p
}

var kinds = [...]certificate.Kind{certificate.Exports, certificate.Controls}

func (l *Ledger) seekPeer(region charter.RegionID) (at int, found bool) {
	return slices.BinarySearchFunc(l.exchange.peers, region, func(p *peer, id charter.RegionID) int { return cmp.Compare(p.Region, id) })
}

// peer returns another region of the charter, or nil.
func (l *Ledger) peer(region charter.RegionID) *peer {
	if at, found := l.seekPeer(region); found {
		return l.exchange.peers[at]
	}
	return nil
}

// changed marks a peer to be saved, and to be spoken of in a new statement.
func (l *Ledger) changed(p *peer) { p.unsaved, l.summary.Unstated = true, true }

// meetPeers brings the peers into line with the charter.
func (l *Ledger) meetPeers() {
	home := l.home()
	if home == nil {
		return
	}
	for _, region := range l.charter.Regions {
		if region.ID == home.ID {
			continue
		}
		at, found := l.seekPeer(region.ID)
		if !found {
			l.exchange.peers = slices.Insert(l.exchange.peers, at, &peer{Peer: Peer{Region: region.ID}})
			l.changed(l.exchange.peers[at])
		}
		p := l.exchange.peers[at]
		generation := home.Generation + region.Generation
		restarted := generation != p.Generation
		if restarted {
			l.restart(p, generation)
		}
		if restarted || !found {
			p.limitOlderKeys(region.Epoch, 0, 0) // They were retired before these streams began.
		}
		if p.epoch != region.Epoch {
			p.epoch = region.Epoch
			p.unsaved = true
		}
	}
}

// Totals are a region's books in sum.
type Totals struct {
	Accounts                  int
	Issued, Balances, Pending charter.Amount
	Loss                      charter.Amount // booked by the trustees
	NextIssue                 uint64
	Archived                  uint64 // how many slices the archive holds
	Fence                     Fence
}

// Totals returns the region's totals.
func (v View) Totals() Totals {
	s := v.summary()
	totals := Totals{
		Accounts: int(s.Accounts), Issued: s.Issued, Loss: s.Loss,
		NextIssue: s.LastIssue + 1, Archived: s.Archived, Fence: s.Fence,
	}
	for _, p := range v.Peers() {
		totals.Pending += p.PendingValue
	}
	totals.Balances = s.Holdings - totals.Pending
	return totals
}

// Fenced reports whether the region is read-only after a restore.
func (v View) Fenced() bool { return v.summary().Fence.Up }

// Region returns the region whose books these are.
func (v View) Region() charter.RegionID { return v.summary().Region }

func (v View) summary() (s summary) {
	if v.live != nil {
		return v.live.summary
	}
	if v.known != nil {
		return v.known.summary
	}
	v.get(summaryTable, key(0), &s)
	return s
}
