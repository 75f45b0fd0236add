# Restores, long outages and the charter: an independent review

It covered the hold after a long outage, the restored region's wait, founders' amendments, mended forks and the authority's replacement.

## Found, and fixed

- [One slow clock hid a long outage](../bugs/one-slow-clock-hid-a-long-outage.md), an early node shortened it, and a clock that was once wrong could hold a running region.
- [The API accepted an amendment that a mend had made void](../bugs/submit-called-a-void-amendment-applied.md).
- [Founders with the same amendment under different signatures never met](../bugs/founders-with-other-signatures-never-met.md).
- The simulation founded added regions in a way that the product no longer does. It now takes the product's way.

## What held

- An idle region, elections, restarts one at a time and one fast or wiped clock put no region on hold.
- A region on hold takes amendments, so the trustees can replace a lost operator's key. A roll with no operator is refused. This was read, and not run.
- Data of c5d6ef8 and e59a708 was given to the new program. The node names the format and leaves every file as it was; `backup verify` and `backup restore` name it too.
- The cases that first showed these bugs pass. Three needed `--destroyed` to get past the wait, and one its old certificate of an hour.

## Left as it is

- Lost machines still spend if three clocks were wiped or stopped. That is [open](../bugs/lost-machines-that-cannot-know-still-spend.md).
- After a mend, only the signers keep out a key that was retired before it. They are a quorum in office, who could appoint any key.

## The changed tests

| Change | Verdict |
|---|---|
| `--destroyed` in the restore scripts, the wallet's test, `ledgertest` and the simulation | Sound. They test other things. `longoff.txtar` and a ledger test cover the wait, but only the latter sees it end |
| An operator reopens the region in `clocks.txtar`, `periods.txtar` and the wallet's test | Sound: those restarts are what the hold is for, and each assertion is kept. The test of clocks that jump under running nodes has no operator |
| The simulation retries held orders | It excused a hold that hid an answer already given, and now fails on that. Its operator ends any hold, so a needless one passes; `consensus.TestARegionThatKeepsRunningTellsOfNoOutage` guards that |
| The simulation counts no copies of an empty entry | As strict. Such entries never reached it before, and acknowledge nothing |
| The API's test certificate lasts 91 days, and two alarms became `certificate_expiring` | Sound. The jump of 400 days still demands `certificate_expired` |
| `demo.txtar`, `branches.txtar` | Stricter |
| The planted bug `retired-key-returns` | The same bug |

## A second reading, of this review's own fixes

- **Found, and fixed:** [a late stamp hid a long outage](../bugs/a-late-stamp-hid-a-long-outage.md), because a node that had once been borne out stayed so.
- The search for an outage at a restart, and `Papers.extend`, were read and no fault was seen. The latter verifies the whole run again, and changes nothing if that fails.
- `clock.TestAnOutageIsToldFromClocksThatWereSet` is stricter: it keeps each case, still demands exact figures, and has one more.
- `consensus.TestAnOutageIsToldAgainIfItsEntryIsLost` is as strict. Its node is borne out, so only the memory of the lost entry can tell of the outage.
