package ledgertest

import "kestrelsound.coop/islandline/internal/ledger"

// Recording returns the log that made these books.
func (b *Books) Recording() *ledger.Recording { return &b.recording }
