// Package schedule decides what a node does next when it cannot do everything.
//
// Work is priced in one unit, time. Three rules share that time out:
//
//  1. Each [Class] gets twice the share of the next. So whatever needs less than its
//     share hardly waits, and no class can starve another.
//  2. Within a class, senders get equal time.
//  3. A job that has waited too long is shed, and costs nothing more.
//
// A [Scheduler] has no clock, lock or goroutine, and the simulation runs it as it is.
// [Turns] is the same for goroutines that wait.
//
// # In a node
//
// All work that others can ask of a node waits for a turn from one scheduler. Consensus and apply
// take no turn, because they must keep up with the log. The classes hold this work:
//
//   - [Payment]: checking an order's signature, the first two payees that a connection reads, and
//     the pass of a new connection's feed.
//   - [Sale]: telling a till of a payment, for an account's first eight feeds of each kind.
//   - [Handshake]: the key exchange and signature of a new connection.
//   - [Read]: any other read.
//   - [Batch]: parsing and checking many orders at once, and checking a payer who is flooded with
//     forgeries.
//   - [Import]: screening cargo and notices.
//   - [Background]: audits.
//
// Reads and the classes below them may together hold only half of the cores. An order that has
// waited too long is shed, and twenty times sooner once its queue has stood for a second.
//
// A job that must wait for the disk stands [Turn.Aside] meanwhile.
//
// A class shares its time equally among waiting hosts, and then among a host's keys. Reads whose
// pass is not yet checked count as one key. What a beat's requests do together in the first two
// classes takes one turn.
package schedule
