# Review: retired keys, caps, recalls, offices and relays

An independent review, in the role of someone who holds retired keys and wants to mint, or to strand honest cargo. The code was read, and each suspicion was tried as a test.

## Found and fixed

- [A thaw behind a fence sent a purse home twice](../bugs/a-thaw-behind-a-fence-sent-a-purse-home-twice.md). A fix had caused it.
- [A forged outcome made every confirmation panic](../bugs/a-forged-outcome-made-every-confirmation-panic.md).
- [Two rotations lengthened the oldest keys' time](../bugs/two-rotations-lengthened-the-oldest-keys-time.md), and statements had changed without a new version.
- [A parcel that was early for ever](../bugs/retired-keys-made-a-parcel-that-was-early-for-ever.md), and [one peer's sweeps](../bugs/one-peers-sweeps-held-up-every-later-peer.md). Fixes had caused both.
- [The deep audit of recalls](../bugs/the-deep-audit-passed-a-recall-of-any-amount.md) is exact again.
- The rest of two classes: [a stranded recall that meets a freeze](../bugs/a-recall-that-met-a-freeze-was-lost.md), and [exports behind control that awaits a statement](../bugs/an-export-passed-its-skipped-cancel.md).

## What held, by reading

- A restored source makes no statement until its new generation, which sets every limit afresh. A region that is added later, or is behind a fence, has its limits too.
- Confirmations count only under the keys in force.
- However many exports wait, each entry and each row is bounded.
- Cargo under old keys waits for as long as its source makes no statement. It stays pending and is not lost.

Two things remain. One retired key can label a parcel of a format to come, which a relay keeps ahead of true cargo until the cure; the threat model says so.
A recall that more than 64 loads have overtaken sends nothing, and its owner must ask again.

## Changed tests

| Test | Verdict |
|---|---|
| The simulation's forger | Stricter: it no longer waits for a statement |
| The adversary's boats, the errand's certificate | As strict: cargo may wait only for a statement, and must then be taken |
| `runbook.txtar` | As strict in what must happen. Its retry is the recorded cost |
| The node's early and late verification, the receipt's vector, the relay after a void statement | As strict |
| The leader that cannot call out | Stricter |
| The store's cost of waiting exports | It still demanded the refusals that were the bug, and failed. It now demands that they wait and are all imported, under the same bounds of cost |

The operator's key, `rotation.txtar`, `resealed.txtar` and the caller's rule for resting control were each seen to fail without their fixes.
The first test of account numbers failed only because its books dropped the new counter. With that row kept, the registrar stops at two million and it passes.

## A second reading, of this review's own fixes

Another reader, who wrote none of them, attacked these by reading, and proved no fault.

- **`rotationsToState`** is sound. A rotation is left out only once the peer has signed for every index before the next, and a new generation clears the list.
- **`frozenReturn`** sends nothing twice. One suspicion was not tried: if a cure repeats an honoured recall during a freeze, and the way is halted at the thaw,
  `lastRecall` stays set and the next repeat is ignored. The money would stay in the purse until its owner asks again.
- **The audit of recalls** gave no false alarm in any order of loads, recalls and freezes that was worked through. It is not quite exact: after a stranded recall has met a freeze,
  it passes one homecoming of any amount up to what was stranded. That money can go only to its owner.
- **`noteControl`** forgets all that a source's exports wait for when one forgery is refused, a true cancel included. That takes three retired keys, and gives only
  what any courier has: the choice of whether a cancel beats its export.
- **The store's cost of waiting exports** is as strict. No bound of cost changed, it still builds 65,536 runs, and it demands ten more imports than before.

The parcel of a format to come is [now dropped](../bugs/a-parcel-of-a-format-to-come-jammed-a-relay.md).

## A third reading

By reading, and no fault was proved.

- **The Fenwick tree of early loads** is exact. Every load has a row at its own position, so a skipped row hides none. A load is added only as it is credited, and so once.
  Its test lost its mark as a known bug, gained the deep audit, and is stricter.
- **A dropped parcel** loses no cargo. The relay notes no receipt for it, and the source keeps every record until its destination has signed for it.
