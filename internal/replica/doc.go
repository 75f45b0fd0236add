// Package replica is the deterministic state machine of a region: it turns committed
// proposals into changes of the ledger, and signs for what it has applied. It has no
// goroutine, clock or socket, so a node and the simulation run the very same code.
//
// A function whose name begins with Propose encodes a proposal. [Replica.Apply] decodes it,
// applies it, and gives one result, which consensus carries back without looking at it:
//
//	orders                    one [Answer] for each, read with [Answers]
//	slices, a release         one [Imported] for each
//	a notice, seal or cancels [Noticed]
//	what cannot be decoded    [Meaningless]
//
// Apply depends only on the store and on the log. Everything else here only reads.
// [Replica.Screen] and [Replica.OfferNotice] keep useless cargo out of the log, [Budgets]
// says who has written too much, and the Sign methods vouch for applied state.
package replica
