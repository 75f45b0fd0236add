package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// coreState is what the core keeps in memory: the books, the time, and every account with its balance.
type coreState struct {
	books   Books
	view    View
	charter *charter.Charter
	levels  Levels

	now       charter.Time
	era       order.Era    // see SetEra
	draftEra  order.Era    // likewise
	takenBack charter.Time // likewise
	elapsed   int64        // see SetElapsed
	written   uint64       // see Written

	summary      summary
	summarySaved summary

	accounts        directory
	balances        []charter.Amount // by slot
	closed          SlotSet          // see repeatFlags
	holders         holders
	unsavedAccounts []charter.AccountID

	// Buffers, kept so that an entry need not allocate them.
	writing         coder
	posting         Posting
	expected        []uint32
	expectedNumbers []uint64
}

// summary is what the region knows of itself as a whole.
type summary struct {
	Region   charter.RegionID
	Accounts uint32
	Holdings charter.Amount // balances plus pending exports
	Issued   charter.Amount
	Carried  charter.Amount // net value from closed generations and corrections
	Loss     charter.Amount // booked by the trustees

	Official        uint64 // how many of the treasury's orders, which are the officers', have been answered
	LastIssue       uint64
	Archived        uint64 // the next number in the archive
	ClosedArchive   uint64 // the slices before this one lie in closed volumes
	ClosedVolumes   uint64
	SealedVolumes   uint64
	LastStatement   uint64
	Unstated        bool             // something has changed since that statement
	History         certificate.Hash // of all orders answered
	HistoryUnstated bool             // it has grown since that statement
	LastReleased    charter.RegionID // the peer that Release last served
	Fence           Fence
	Generation      uint32 // repeats the charter's, which a View is slow to read
	Downtime        uint64 // the milliseconds of all outages
	SetBack         bool   // the time has gone back, so dates no longer put lines in order
	// Unretired is one more than the first account that may have a purse to retire, or zero when none is left.
	Unretired uint64
}

func (s *summary) code(c *coder) {
	number(c, &s.Region, &s.LastReleased)
	number(c, &s.Accounts, &s.Generation, &s.Fence.Generation)
	number(c, &s.Holdings, &s.Issued, &s.Carried, &s.Loss)
	number(c, &s.Official, &s.LastIssue, &s.Archived, &s.LastStatement)
	number(c, &s.Fence.Number)
	number(c, &s.Fence.NotBefore, &s.Fence.Hold.Outage, &s.Fence.Hold.Since)
	number(c, &s.ClosedArchive, &s.ClosedVolumes, &s.SealedVolumes, &s.Downtime)
	c.fixed(s.History[:])
	c.flag(&s.HistoryUnstated, &s.Unstated, &s.Fence.Up, &s.SetBack)
	if c.more(s.Unretired != 0) {
		number(c, &s.Unretired)
	}
}
