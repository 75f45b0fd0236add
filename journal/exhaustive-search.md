# The exhaustive search

**The problem.** The crossing rules fail, if at all, on one particular order of a few messages. Random tests find such orders
by luck. A model in another language finds them all, and says nothing about the code.

    go test ./internal/ledger -run Interleaving -v [-long-search]

## What is searched

Three real ledgers, on books in memory, with real Merkle trees and signatures. A move is to make one of the case's exports (or
retry it), to cancel one, or to hand any region **any run of any stream, under any checkpoint that the stream has had**.

There is no model of the network. Streams only grow, so all that a courier could be holding follows from the source's state:
a slice never chosen is lost, one chosen again is a duplicate, and one handed to the third region is misdelivered.

In every state: no export is credited twice, refunded twice, or both; a refund has a refusal behind it; balances and value in
flight equal the supply; and no stream has halted. Wherever no delivery would change anything, nothing is pending. Only the first
region starts with money, so later exports depend on earlier imports.

| Case | States | Transitions | Applies of the real ledger | Runs in |
|---|---|---|---|---|
| One each way between two regions | 929 | 19,389 | 1,142 | `go test` |
| One on each side of the ring of three | 1,378 | 26,783 | 566 | `go test` |
| Two in one stream, one to an unknown payee, and one onward | 549,422 | 17,396,776 | 157,442 | `go test` |
| Those two, and on round the ring | 15,441,000 | 602,744,215 | 335,602 | `-long-search` |

The last took 104 s and 2 GiB, on two cores of a busy AMD EPYC. No case found a fault.

## Why it is affordable

A ledger is a pure function of its books. So each move is applied once to each state of one region, and remembered; the network's
state is three small numbers. Two states are the same only if their books are equal to the byte, history and archive included. No
abstraction can hide a difference, but the same records cut another way are another state.

That is what bounds it. Three exports in one stream, and two one way with one back, were both stopped unfinished after five
minutes, at 7.8 and 4.6 GB. The clock stands still, and caps, purses and generations are not searched; the property tests in the
same package, and the simulation, cover those at random.

## Can it fail?

Seven faults were planted by hand, one at a time. The ring case caught each within 0.03 s, and printed a shortest story.

| Fault | Moves to show it |
|---|---|
| A refund on the payer's own cancel | 2 |
| Importing in the wrong region | 2 |
| No outcome sent | 2 |
| No duplicate check | 3 |
| An early refusal forgotten | 4 |
| A late cancel refused | 4 |
| An outcome that also covers a refused index | 5 |

The random property test, as first written, passed with two of them. Its scripts were short and seldom cancelled, and it never
misdelivered. Its workload now does more of all three.
