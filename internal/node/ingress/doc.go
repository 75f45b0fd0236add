// Package ingress takes in all that others ask a node to put in its log. It does admission
// control, checks signatures, batches what is left into proposals, and sheds load.
//
// [Orders] is the pipeline of members' orders. [Orders.Submit] runs its stages once, in order:
//
//	orders.go     find each order's payer, and reject signers who have no right
//	freshness.go  catch up, only if this node is too stale to judge the order
//	preverify.go  check signatures early, only for a payer under a flood of forgeries
//	limits.go     shed orders that are over budget, or that full disks cannot take
//	admission.go  take a place within the node's and the payer's limits
//	queue.go      wait in the payer's line; a large request waits in heavy.go instead, and a cancel in slow.go
//	batch.go      check signatures in a batch, propose it, and deal out the answers
//	finish.go     complete the rare answers that need old history, or a second node
//
// [Orders.SubmitEach], in lone.go, takes many senders' payments through the same stages at once. It hands
// back any order for which a stage would wait.
//
// [Imports] does the same for other regions' slices, in the log's bulk lane, so that a
// backlog never holds up a payment. [Notices] takes amendments and statements.
//
// Nothing here decides an order's outcome. Only the replica does, when it applies the log.
// But no other node checks an order's signatures, so nothing may reach the log unchecked.
//
// # What enters the log
//
// Three fair queues limit what enters the log. Single orders take turns by payer. Large requests
// share a window by payer, which lone cancels and refunds enter together, and slices share one by source. Each is priced in microseconds of
// applying. Changes that many purses must be told of have a window of their own, so that no
// revocation waits for a batch.
//
// Imports and slow orders take the bulk lane, which lets only a little into the log at once, so a
// payment is never behind much of it. The lane moves at the pace of a majority, and yields to
// members by the rule in package flow. journal/overload.md has the remaining constants.
package ingress
