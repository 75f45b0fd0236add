// Package audit checks a network's books without trusting its nodes' word.
//
// [Statements] needs only the charter and the regions' signed statements, which
// travel on every drive. [Deep] takes one region's whole history, and checks it
// against the signatures of its members and of the other regions.
//
// # Checking statements
//
// A statement is a region's books at one entry. Write floor for the first index of a pair's
// generation. Each must satisfy:
//
//	balances = issued + carried + Σ (imported − exported + refunded)             in value, over its pairs
//	exported = exports_made − floor                                              in count, for each pair
//	imported + refused = exports_received − floor − waiting + refused_early      in count, for each pair
//
// A statement is stale if another region has received a record that it had not yet written, or is
// in a later generation. When neither end of a pair is stale, their tallies must agree as sets of
// (index, amount):
//
//	the destination's imported + refused   is part of   the source's exported
//	the source's arrived                   is part of   the destination's imported
//	the source's refunded                  is part of   the destination's refused
//
// A part with as many members as its whole must equal it, digest and all. Once the source has
// received all the destination's control records, the last two must be equalities. Value in flight
// is exported − imported − refunded.
//
// While regions trade, their statements are nearly always stale, and a credit that was never sent
// looks just the same. So `islandline audit` looks again. If a region's later statement covers all
// that its peer had received, in the same generation and with no reconciliation between, it stands
// for that region on the right of the three relations above, and the first no longer counts as
// stale.
//
// With no statement missing or stale, and nothing stranded, the audit is exact:
//
//	Σ issued = Σ balances + Σ in flight + Σ loss
//
// `islandline audit` checks all this, online or with `--drive`. Statements catch faults, not liars,
// since a captured region can sign any figures.
//
// # The deep audit
//
// `islandline audit --deep` goes further for one region. It reads a backup, shares no rule with the
// ledger, and checks the following.
//
//   - Each order has a true signature by keys that had the right at that point, and an id that the
//     account had not used.
//   - Each order that was carried out was in time, from an unfrozen account and to an open payee.
//     Its issue number, invitation or correction was unused. Refunds stay within their payment. Its
//     lines, receipt and export are exactly those that it calls for.
//   - Each refusal for funds, a deadline, a frozen member, a payee or an issue number had a true
//     reason.
//   - Credits stayed within each cap. An export that was delivered in the end makes room from when
//     it was made.
//   - Every other line has an archived record that another region signed. A credit needs an export,
//     and a refund a refusal, each used once. A grant needs a request and a signed allowance. A
//     purse that goes home needs a recall, and a purse's keys need a load or a visitor change.
//   - Each account was opened by an order, or requested by its home as a purse. Its keys are those
//     of its history.
//   - Each purse is filed under its anchor, and its deed admits every key that it has had since the
//     switch. It keeps the keys that home named as revoked, and any freeze that home may have
//     forgotten, wherever the archive shows that it heard of them.
//   - What the region told its peers is true. Each outcome agrees with its credits, for stranded
//     exports too. Each cancel request has an order behind it. Each purse was told only founders,
//     keys and states that its account had, in order, ending with the current ones.
//   - The whole history matches the region's signed statement at some point: in its orders, their
//     times and refusals, and its supply, balances and tallies. `--deep` fetches that statement
//     before the backup. With `--backup`, it uses the one in the backup. It exits 5 if there is
//     none to compare with, as behind a fence.
//
// It does not judge everything:
//
//   - It counts other refusals as not judged, and likewise an order that may have expired with its
//     era. It does not judge why an export was refused.
//   - It takes the books' word for which cargo, and which forgotten deliveries, came before a cap.
//   - It counts the orders after the statement, since a lying node could have left others out among
//     them. Local orders alone make no statement due, but `--deep` asks for one that covers them.
//   - The history does not say when a slice or an amendment arrived. So a purse's key counts as
//     dropped only from the first line that shows that home's record had come. Spending from a
//     purse that is in doubt after a cure is not found.
//
// Package recovery drafts what puts the books right after a loss. The deep audit judges what was
// booked of that as it does any other order.
package audit
