package ledger

import (
	"iter"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A Reader is a region's books at one instant. No method returns an error: one
// that cannot read must panic, since a guess could be a wrong answer.
type Reader interface {
	// Get returns a row, which the caller may keep, or nil. No row is empty.
	Get(t Table, key []byte) []byte
	// Scan yields the rows from one key up to another, or with a nil bound, to
	// the table's end. What it yields is valid until the next row. The ledger
	// may read during a scan, but never writes.
	Scan(t Table, from, to []byte) iter.Seq2[[]byte, []byte]
	// Receipt returns the first answer to an order, and the order as signed.
	Receipt(account charter.AccountID, id order.ID) (Receipt, *order.Signed, bool)
	// ReceiptUpTo is Receipt at a bounded cost: it may leave the order out, if its
	// body is longer than so many bytes.
	ReceiptUpTo(account charter.AccountID, id order.ID, bytes int) (Receipt, *order.Signed, bool)
	// Decisions returns all the orders that share an id, oldest first, each bounded as by
	// ReceiptUpTo. Only the treasury can have several, and there Receipt and
	// ReceiptUpTo give the newest.
	Decisions(account charter.AccountID, id order.ID, bytes int) []Decision
	// Posting returns a line of an account's history.
	Posting(account charter.AccountID, seq uint64) (Posting, bool)
	// Archived returns what Archive was given. The caller may keep it.
	Archived(number uint64) []byte
	// Shelved returns what Shelve was given under a key, or nil. The caller may keep it.
	Shelved(key []byte) []byte
}

// Books keep all that grows with history. They read their own writes, and copy
// what they are given.
type Books interface {
	Reader
	// Put and Replace keep none of the bytes that they are given.
	Put(t Table, key, value []byte)
	Delete(t Table, key []byte)
	// Replace is Put, or Delete if value is nil, for a row known to hold exactly
	// the bytes of old, or not to exist if that is nil. Those two must
	// read a row to take it out of the digest.
	Replace(t Table, key, old, value []byte)
	// Used reports whether an id has a receipt, however old. Books may be unable to read
	// an old one while they apply, and then Receipt and its like do not find it.
	Used(account charter.AccountID, id order.ID) bool
	// PutReceipt keeps an order, its signatures and its answer for ever.
	PutReceipt(signed *order.Signed, r Receipt)
	// Post appends to an account's history, numbering its lines from 1.
	Post(p *Posting)
	// PostImports is Post for each of [Imports.Postings].
	PostImports(imports *Imports)
	// Posted returns how many lines an account's history has. It reads no volume.
	Posted(account charter.AccountID) uint64
	// ExpectPostings says that the accounts in these slots are about to be posted to. It changes nothing.
	ExpectPostings(slots []uint32)
	// Archive keeps a slice as it came. Numbers count from 0.
	Archive(number uint64, raw []byte)
	// Shelve keeps bytes among the history, under a new key. Only views read them.
	Shelve(key, value []byte)
	// IsArchived reports whether Archive was given just that. It reads no volume.
	IsArchived(number uint64, raw []byte) bool
	// RecentPosting is Posting, unless that lies in a closed volume.
	RecentPosting(account charter.AccountID, seq uint64) (p Posting, found, closed bool)
	// CloseVolume ends the open volume. The ledger reads nothing more of it.
	CloseVolume()
}

// A Table is an ordered set of rows whose encoding is the ledger's business.
// Neither a local payment nor an import writes to one, unless it pays a visitor's [sale] or its payer has a daily limit.
type Table uint8

// The tables, each with the parts of its keys. Their numbers are on disk.
const (
	summaryTable       Table = iota + 1 // 0
	charterTable                        // 0: the founding charter; or the number of a rival amendment
	accountTable                        // slot
	keyTable                            // key, slot
	invitationTable                     // the id of its enrolment
	issueTable                          // number
	refundedTable                       // account, posting; or account, source, index, mark; or an [exportKey]
	peerTable                           // peer
	recordTable                         // destination, kind, index
	subtreeTable                        // destination, kind, level, index
	pendingTable                        // payer, destination, index
	ackedTable                          // destination, kind, first index
	receivedTable                       // source, kind, first index
	pieceTable                          // source, kind, end index
	claimTable                          // source, kind, size
	refusedTable                        // source, index
	waitingTable                        // source, end index
	haltTable                           // source, destination, kind
	purseTable                          // account, destination
	visitorTable                        // home region, home account
	standingTable                       // account, destination
	allowanceTable                      // holder, source
	noticeTable                         // kind, region, number
	unsignedTable                       // 0: this region's newest statement
	settledTable                        // destination, kind, first index
	pausesTable                         // 0
	inForceTable                        // amendment
	correctionTable                     // peer, direction, index, mark
	lastOrderTable                      // kind of order, region or account; or a [View.settingKey]; or a [barKey]
	pendingTotalTable                   // payer
	rankTable                           // region: its newest statement, without the bytes
	secretTable                         // 0: the pool of entropy; or destination, kind, generation
	debtTable                           // account
	forgottenTable                      // a number that names no account
	officialTable                       // the id of some of the treasury's orders
	sealTable                           // volume
	earlyLoadTable                      // purse, position
	admittedTable                       // a registrar's key
	bookedTable                         // the hash of a reconciliation's sums and reason
	grantsTable                         // peer, direction, the account that pays
	outageTable                         // destination, kind, index
	longestTable                        // source, kind, whether under retired keys
	vouchedTable                        // source, kind, row
	forgeryTable                        // account, peer, direction, index, mark
	keyHistoryTable                     // purse
	amendsTable                         // purse
	stopTable                           // account, peer
	recalledTable                       // epoch, number: a forgotten statement of this region's
	capSetTable                         // how many of the treasury's orders came before a cap
	saleTable                           // the payer's home region and account, payee, amount, sale: the key of its refunds; or a [givenBackKey]: the sum
	revokedAtHomeTable                  // purse, the rank below which its home's words were void, the hash of a key: the generation that first named it
	drawnTable                          // account: its slot
	ownPurseTable                       // destination, index: a purse's export that paid another purse of the same member
	overtakenTable                      // account, source, index, mark: the sale that an import had paid, before another payment did
	cameHomeTable                       // peer, account: what its purse there has sent home
	returnedTable                       // destination, index: the mark of a payment that came back
	goingHomeTable                      // purse, the complement of an index: a pending homecoming
	capOrderTable                       // peer: the trustees' signed order for its cap, or for lifting it
	backupTable                         // 0: the number of the charter that these books held when they were last fenced
)

// TableBreaks part the tables that change for different reasons: the summary,
// what members do, and trade between regions. Books that keep the three apart
// need not rewrite every account during a flood.
var TableBreaks = [...]Table{charterTable, peerTable}

// A View answers questions from books that were flushed. It needs no lock.
type View struct {
	Reader
	known *glimpse // nil for most
	// live is set only in a ledger's own view. The rows of accounts, peers and the summary wait for Flush, which
	// each replica calls after a different run of entries, so that view takes those three from memory.
	live *Ledger
}
