// Package agreement decides whether a replica may speak for its region.
//
// Raft gives every replica the same log, but a bug, another build or bad memory can
// still make another state of it. So replicas swap digests of their states, and each
// keeps a [Tally] of what it has heard. The rules are these:
//
//  1. Silence proves nothing. A replica that knows of no difference does not stop.
//  2. One that knows of a difference at some entry serves only if a majority of the
//     members has been seen in its own state there or later. It has [GraceMs] to find them.
//  3. Otherwise it stops, until rule 2 holds again.
//  4. If a majority agrees against it, and all run one build, it takes their copy.
//     Among different builds the majority may be wrong, so that takes an operator's word.
//  5. It gives an answer only once that is seconded: once a majority has been seen in its
//     state, at the entry that it read or a later one. One peer will do if a majority runs
//     this build, and neither of the two knows of a difference or is a copy that no majority
//     has yet agreed with.
//
// The package has no clock, goroutine or I/O, and the simulation runs it as it is.
//
// # In a node
//
// Each node exchanges recent digests with each peer five times a second, or every two seconds if
// nothing has changed. Every node ends a batch of entries at each multiple of 32, so that busy
// nodes have digests to compare. One that serves under rule 2 raises an alarm. One that takes a
// copy under rule 4 saves its own ledger first.
//
// A stopped node gives no answer, signature or copy, takes no cargo, and hands over the lead. It
// records that state on its disk. It still votes, and applies the log. If every node in reach has
// stopped, one goes on replicating the log, so that a returning node can catch up and break the
// tie.
//
// While answers wait under rule 5, a node also asks the peer that last seconded it, and soon all.
// The digest covers what a node writes. Bad memory shows once it changes a write, or else at the
// next volume's seal, which stops the node too.
package agreement
