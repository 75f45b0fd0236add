# One rule set

A model made the review and the mechanical trial that this entry cites, on throw-away code.

## The problem

[The floor](floor.md) stopped levels 1 and 2 from running. Their rules were still in the ledger, behind gates that every later change had to respect.

## What went

| Code | Lines removed | Added |
|---|---|---|
| The ledger: level 1's caps, corrections, forgeries, sales and thefts, and every gate below the floor | 1,430 | 190 |
| The rest of the product: allowances for nodes of level 1 in consensus, the replica, the Go client and the pages; single payments without runs; stretches of long purses | 400 | 90 |
| Tests and their rigs, `internal/lab/level1` among them | 3,550 | 1,400 |

The recorded logs of the first two releases went too, since they run those rules. Their stopped networks stay, and come over the floor.
Eleven mutants went with the lines that they changed.

`confirm`, `corrections`, `reconcile` and the office's `recover` each had a branch for level 1. They now hand over to 0.3, as `upgrade` does.

## What had to stay

| Code | Why |
|---|---|
| The audit's old rules, and `level1_rows.go` | The deep audit reads from the first line. Without them it condemned true books |
| `allowForLevel1`, `partyAtLevel1` | Without the first, a trader was charged 15 twice |
| `level1_recalls.go`, `level1_words.go`, `level1_purses.go` | A purse with no anchor is still spent, and its recall or new key may still be at sea |
| Rows that only level 1 read, such as what came home | They are in the digest. They are written at level 4 too: to stop would be one more gate, in the ledger and the audit |
| The readers of old payrolls and sale ids | They prevent second payments |
| The steps to levels 2 and 3, in `Activate` | A region that is added to an old network takes its amendments with no log. It has no peers until the last, so no rule applies |
| Decoders, public names, and the words for a correction of level 1 | Old cargo arrives, and a trustee must be told what she signs |
| What `refund` and the TypeScript client ask of a region's level | They may call nodes that 0.3 runs |

`house.TestNoGateIsBelowTheFloor` lists where an old level may be named, and fails on any other place.

## Testing what stayed

Today's ledger cannot make books of level 1, and about forty tests began with some.

| Option | Verdict |
|---|---|
| Rely on the recorded books in `internal/lab/released` | They show that today's ledger and deep audit agree with 0.3's. But they draft no corrections and plan no payroll, so nothing would have tested `allowForLevel1` |
| Run 0.3's ledger as a process behind `ledgertest` | Every test would keep its text. But each method needs a remote form, and the tests of deleted rules would live on |
| **Save each story's beginning** | Chosen. 0.3 plays it as far as the switch to 3, and the test goes on from `ledgertest.Saved`. They take 400 kB |

The searches of losses that began at level 1 drew fresh seeds, which saved books cannot do. About 140 of their stories are saved, with the sums on which 0.3 ended them.
The two searches of a switch now go from level 3 to 4. The search of payrolls has no old program any more.

## What the deletion found

The wallet asked `/v1/activation` whether a region had daily limits. That route speaks of the newest level, so until a region had activated level 4 a member could not set a first limit.

## Retiring old purses

A purse with no anchor [kept level 1's rules while it lay idle](bugs/a-purse-of-level-1-keeps-its-old-rules.md), and would have kept some 300 lines in the ledger for ever.
Home now replaces each after the switch to 4, by the step that a load already took. So nothing new crosses between regions, and either may hear of the switch first.

| Option | Verdict |
|---|---|
| Restart all streams, which retires them too | The review tried it. It returns every payment at sea |
| Retire all in the switch's own entry | The judge's author tried it, and it passes. But payments would wait for every purse |
| The purse's region retires it | It cannot tell whether home has forgotten the owner, whose money would then go to nobody |
| A place in each peer's row, as for restating | Each of 39 peers would have the whole table read |
| **One place in the summary, and 256 rows to a step of `Release`** | **Built** |

In one run of a throw-away test, on a real store and a busy machine, 300,000 purses took 1,163 steps and 4 s. A step took 3.3 ms at the median, and 19 ms at worst.
The kept test counts each step's records. No drill has done this under load.

From its own switch a region archives and ignores `SendHome` and `NothingLeft`. The ledger has ignored `KeyHistory` since level 2. The audit still reads it, as evidence for a case of level 1.
The deep audit demands an anchor of every purse that the steps have passed.

It sends a traveller's money home in the middle of a trip, perhaps for weeks. So the wallet warns her beforehand, and `upgrade` counts the purses where they lie, since only that region knows what they hold.
A browser showed that an open wallet never heard of the retirement, since home posts no line. It now asks home while that names an old purse.
And a phone that cannot reach home takes the word of the purse's region that the money is on its way.

Each replacement uses one of the 100,000 purses that a peer may open in a generation. That is enough even if all 50,000 members of the largest region have an old purse in one place.
