// Package backup keeps a region's backups in a directory, encrypted, and adds to them
// only what is new.
//
// Nearly all of an old ledger is files that never change, so each is stored once:
//
//	state-00000007.age       a snapshot's rows and open volume, which name all else by its hash
//	ids/HASH.age             a file of used ids
//	volumes/NUMBER-HASH.age  a closed volume of history
//	volumes/NUMBER-HASH.lost a note that no node had that one, until a later backup brings it
//	summary-00000007.json    in the clear: where that state stands, and the hashes of its files
//	key-id.json              in the clear: a hash of the keys' public halves
//	log/INDEX.log            in a follower's copy only: the committed entries after that index
//	reached.json             in one too, in the clear: the last entry that may have been called copied
//
// Each .age is an ordinary file of https://age-encryption.org, continued in NAME.1 and so on if it is long. Each is
// synced before it gets its name. A state gets its name last of all. So whatever has a name is whole or empty, a backup that
// is interrupted harms no earlier one, and the next need not fetch again what had come.
//
// The newest two states are kept, with their id files. No volume is ever deleted.
//
// A [Follower] keeps such a directory a moment behind its region, from what a node's [Feed] has encrypted.
//
// The state with the highest number is the backup, and its summary lets the next backup do without
// the key. A file is continued once it has 2 GiB, so join its parts to decrypt it. A follower's log
// holds checksummed runs of entries, each under AES-256-GCM with a key that is itself an age file.
package backup
