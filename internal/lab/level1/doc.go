// Package level1 tests the recovery from a theft in a network that has not switched.
//
// Today's ledger keeps the books and confirms them, and the previous release drafts the
// corrections. The stories are that release's own. They go when level 1 does.
package level1
