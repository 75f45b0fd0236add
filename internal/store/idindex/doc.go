// Package idindex remembers every order id that a region has used, in about
// 17 bytes of disk each, and in memory that does not grow with their number.
//
// An id is known by its [Key], a salted hash. The index maps that to the page of
// history which holds the order's receipt. It is a log-structured merge tree,
// cut by hash into shards that take turns:
//
//   - A new key waits in its shard's table, and is appended to a journal. The
//     journal lies in the store's rows, so it is exactly as durable as the ledger.
//   - Each time that a fixed number of keys has been added, the next shard takes
//     a step. It merges its waiting keys and its newest runs into one run, a sorted
//     and immutable file. Runs merge as the digits of a binary counter carry.
//   - When the counter overflows, the merge takes in the shard's base as well, the
//     run that holds all its older keys. The shards' counters are staggered, so
//     there is never much to do at once.
//
// Every run but the base has a Bloom filter in memory. The base needs none, and no
// table of contents either, since a key says which block it is in. So a new id
// costs one read at most, however many came before it. A summary of the base, of
// bounded size, spares most of those reads among the first few hundred million.
//
// Merges run in the background, but each is adopted a fixed number of steps after
// it began, and waited for if need be. The rows and the files are therefore a
// function of the keys alone, and the same on every replica.
//
// # Files
//
// The files `store/ids/SHARD-TURN-RECIPE.ids` end in hashes as a volume does (see package
// certificate). In the notation of docs/formats.md:
//
//	block = count:u16 entry* padding checksum:u32        1,024 bytes
//	entry = key:12 page:u32
//
// A `key` is the start of the SHA-256 of the region's secret salt, the account, the id, and how
// many of the treasury's orders had that id before. `page` is the one that holds the receipt. A
// file that ends in `.summary` is a node's own filter of the file beside it. It is in no backup or
// seal, and is made again if it is missing or wrong.
package idindex
