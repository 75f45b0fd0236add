package record

import "kestrelsound.coop/islandline/charter"

// A Roll is the members whom a region's officers set out to bring in.
type Roll struct {
	Rows []*Row
	// Accounts are all that the region had at the end, but for those that the crowd opened.
	Accounts []charter.Address
}

// A Row is one member of a roll. No two have the same name.
type Row struct {
	Number, Name string
	// Misnamed, unless it is empty, is the name of an account of hers that a registrar closed before it was funded.
	Misnamed string
	// Balances has each that a file gave her before she was said to be funded.
	Balances []charter.Amount
}

// A Period includes From, and not Until. A bound that was not asked for is zero.
type Period struct{ From, Until charter.Time }

// A Report is what "islandline report region" wrote.
type Report struct {
	Period
	Ledger LedgerID
	// Backup is when its copy of the books was asked for.
	Backup Time
	// Offset is how many seconds its time zone is east of UTC.
	Offset int
	Files  map[string]string
}
