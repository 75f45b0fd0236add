// Package repair brings a node's store back to health from the other nodes of its region.
//
// A [Repairer] does state transfer, when the log no longer reaches the node or its ledger
// has been outvoted. Otherwise it backfills closed volumes that are missing, and repairs
// corrupt files. It goes without a volume only after the peers' inventories have shown that
// to be safe. It has no goroutine, clock or socket, so the simulation runs it as it is.
//
// In a real node a [Worker] steps the Repairer, [Peers] carries its requests, and a [Donor]
// answers them at the other end. A [Scrubber] reads the store to find corruption, patches
// the hot state in place, and gives the store up if that fails and the region can spare it.
//
// The Raft log is repaired by package consensus.
//
// # State transfer
//
// A node that the log no longer reaches copies from the other followers:
//
//  1. It fetches the rows and the open volume from one peer's snapshot, in parts of 4 MiB, and
//     checks them against the snapshot's digest.
//  2. It fetches the id files from three peers at once, and checks each megabyte.
//  3. It fetches any closed volume that fewer than three other nodes have. Usually there is none.
//  4. It installs all that in one step, follows the log, and votes once it has caught up. Until
//     then it answers `unavailable`.
//  5. It backfills the other closed volumes at 32 MiB/s, checking each against its seal. Those with
//     the fewest copies come first, and then the newest.
//
// Whatever has arrived stays on the disk, so a restart, an election or the loss of a donor costs
// little.
//
// # Corruption
//
// The daily scrub reads the whole store at 8 MiB/s. What a node does depends on what is corrupt:
//
//   - For a closed volume or an id file, it fetches the bad megabytes while it runs.
//   - For rows or the open volume, it fetches only the unreadable keys, proves them by its digest,
//     and rewrites the bad table. Meanwhile it votes, and avoids leading.
//   - For a part that it needs to start or to apply an entry, or one that it cannot patch, it sets
//     the store aside, keeps its log, and copies a new store.
//   - For a record of the log, it keeps its term, its vote and its last index, and votes by those
//     while it is repaired.
//
// A node with a corrupt log never votes for a shorter log than its own was. If no leader can be
// elected, nodes fetch ledgers and readable entries from each other until one can stand.
// journal/repair.md has the rarer cases.
package repair
