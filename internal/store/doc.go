// Package store keeps the ledger on Pebble.
//
// A Store owns one ledger and the lock around it. Each run of log entries
// changes the rows in one atomic batch, together with the index it reached.
// Pebble keeps no write-ahead log of its own: after a crash the store is at
// some earlier commit, no earlier than Durable said, and the consensus log
// supplies the rest.
//
// The first byte of a key says what the row is:
//
//	0x00             the head: format, position, digest, the history's open page
//	0x01 to 0x3e     the ledger's own tables
//	0x3f table       its tables from 63 to 254
//	'A' number       the hash of an archived slice's header, and its place in the history log
//	'B' key          the place of a block of this region's own records, once they have settled
//	'I'              the id index's own, which name its files
//	'M' account      the top of the index of an account's history
//	'P' number       in a snapshot only: a full page of the open volume
//	'S' number       a checkpoint of 256 accounts' balances, and under a key one byte longer, its amendment
//	'U' key          a note of usage, which is the caller's and no part of the ledger
//	'V' number       the label of a closed volume
//
// The history log is the whole history, appended in commit order. It is not in Pebble but in
// files, its volumes, which are synced before the rows that speak of them. A posting
// points back to its account's previous one, so an import writes no row at all.
//
// The rows, the id index and the open volume are the hot state. Apply reads nothing
// else, and nor does a restart, which plays the open volume to find the newest balances.
// A closed volume is read only by views, and may be missing.
//
// The Raft log is not trimmed until the store has flushed.
//
// # The history log
//
// A volume is pages, a page is records, and each record begins with a tag:
//
//	cause       what neighbouring records share: a time, and an order's id and memo or else a source of imports
//	line        a posting, with the places of its cause and of its account's previous line
//	short line  that of a plain import, with its memo (shortlines.go)
//	mark        comes before every 64th line of an account, and leads to the last such line (marks.go)
//	receipt     an order as it was signed, and its answer
//	part        some of a blob: a slice, settled records, a long order, or entries of an account's index
//
// A line's cause is in its own page, so one read gives all of a line, and it needs no other volume than its own.
// To find one by number or date takes the account's index, which lies in that volume and later ones.
//
// Each account's newest lines in closed volumes are also copied to a file of the node's own (screenful.go).
//
// Level 4 brought short lines, marks, amendments, causes in every page and the hashing of headers alone.
// Each can be told from what came before it by its own bytes, so reading never asks for the level, and
// a volume may hold both kinds.
//
// # Old history
//
// Two things still need old history:
//
//   - A retry of an old order changes nothing, since its id is known. The node that must answer
//     then reads the receipt from its volume, or says "unknown".
//   - A refund needs the payment that it returns, and some cargo needs an earlier slice. If that
//     record is in a closed volume, the entry changes nothing and says what it needed. Its proposer
//     reads the record, and proposes the entry again with the record attached. The refund of a
//     payment from another region always takes those two rounds, so that no other payment waits
//     while the archived slice is hashed.
//
// Any other read of a volume that the node lacks is answered `unavailable`, with the volume's
// number.
package store
