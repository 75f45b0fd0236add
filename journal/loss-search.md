# The search over losses

## The problem

Of the 99 money bugs up to e1dfa224, 69 were in recovery from a loss, and each had been found by somebody imagining one story.
A fix added a condition to a correction and a test of that story, and the next bug was the story beside it.
A first search showed the size of the gap: e1dfa224 got 108 of 3,000 random stories wrong, with every test passing.

[The new rules](recovery-by-cases.md) needed a judge that could not be satisfied one story at a time.

## What was chosen

`internal/lab/losses` plays a story on real ledgers, has the trustees follow the runbook to its end, and asks an oracle.
It was written apart from the rules, and changed none.

- **The oracle knows what members were told, and what they hold.** A trader gains what the buyer loses, and at most the price.
  Recalled money is home and later loads are not. No key of the thief's spends her purse at any moment, and a revocation that either region knows of stands.
  She can make another trip afterwards. The supply is exact, and the deep audit finds nothing.
  A model of the corrections would have been more exact, and would have shared their mistakes.
- **Stories come in 22 families**, each with an opening and eight to thirteen moves of which every short story is played.
  Random stories have 12 to 41 moves from a wider list. With every move in one list, five moves would be over a billion stories.
  So "every story of five moves" means every one of each family's own list.
- **A failing story is shrunk** for as long as it breaks the same clause. Most end at two to seven moves.
- **Corrections of level 1 are drafted by e1dfa224 itself**, built from git history. A copy of its rules would prove nothing about real data.
- **The eleven attacks are told by hand**, since each needs a choice by the trustees, or somebody who cheats on purpose.

## What it found in the new rules

Each of these passed the rules' own tests, and is fixed. `testdata/stories.txt` keeps them.

| Story | What went wrong |
|---|---|
| `sale2 pay settle rollback:1 backup whole settle rollback:2 settle` | Two regions that contradicted each other never fell quiet |
| `forged whole correct:2` | Every round was final while the refund of a forged payment was at sea. The buyer kept it |
| `theft mint:own-purse rob:3 restore:1 correct:1` | A forged load was charged to a member before the theft was known, and the cure never asked again |
| `honour thief:1 runbook backup pay settle thief:1` | Two forged payments of one sale were both honoured |
| `recall home ask restart:1` | Her own homecoming came back stranded after the recall, and stayed abroad |
| `keys reopened:2 load settle rollback:1 ask` | A recall from an earlier generation never outranked a load that it followed |
| `keys freeze settle restore:1 recover lift:1 settle` | A freeze was forgotten |
| `debt freeze settle rollback:1 backup reopened:2 settle` | A home that was rolled back thawed the purse, and so erased the only record of a freeze |
| `theft mint:listed ask cure:1 forge-recall correct:2` | A forged load that had been undone still held a true recall back |
| `allowance spend:1 home restart:1 ask` | The deep audit accused a sound sweep of a homecoming that had come back |
| `newcomer load swap restart:1 backup settle thief:1 older:1` | Home forgot the purse, and a revoked key spent at home |
| `ambush swaps load cure:1 settle reopened:1 forge:unsigned` | The same, once a forged word had followed the true one |
| `legacy control:2 rollback:2 purse runbook` | The deep audit accused a sound correction of level 1, once the member had a newer purse |
| `sale2 purse purse` | The deep audit accused a sound refusal, once it only counted most sales |

**A wrong guess: that short stories from a healthy network are enough.** The second story needs a sale, a theft, a refund and a correction in one order.
It turned up once in some 50,000 random stories, and in no short one, since no family's short list had `correct`.
Three families now open after a loss. In one of them it is two moves long.

## What the oracle allows

| Allowed | Why |
|---|---|
| A later load pays for a purse that two lost histories each sent home, or that took forged or forgotten money home | A correction moves its whole amount. She has that money at home |
| A purse keeps a debt for a load of which home has no record | Home pays only out of what its own books saw come back |
| A thief who has a revoked phone, and steals home's keys again before a cure is heard, is not tried | A cure voids the revocation until the new keys repeat it |
| A thief's copy of a region that was also restored may leave a payment standing | Nobody can tell it from a forgotten one |
| A recall made at level 1 may be lost in a restart at level 1 | That level's rules are frozen |
| After a change of keys or of level, or a forged word, a load may be at home | The purse may have been retired |

The oracle was wrong too. It forgot that home may have paid for what a purse spent, and that level 1 returns home's duplicate to the purse. And its treasurer gave all unclaimed money to the buyer,
where the runbook has him ask the payers: a trader's refund of a forged payment is then the trader's.

**One limit fails the oracle.** In `legacy load settle splurge:2 spend:2 thief:1 runbook` she spends 6 of a forged load, and e1dfa224's correction books that as held twice, with no debt.
Its runbook promised so, and booked corrections stand. To collect it at the switch would charge members for what their trustees had forgiven. A test pins those sums.
The search misses the story because that family spends only at home, whose copy is undone, and its sale is smaller than her true load. In the other families of level 1 it takes several more payments, and no homecoming.
With the oracle told of that limit, 3,040 stories that begin so found nothing else wrong. That allowance was not kept, since it would hide the bugs of forged money that went home.

It does not judge consensus, disks, couriers or the command line. It has one buyer, one purse and one sale.

## Making a story cheap

CPU time for 500 stories of `sale2`, three alternating runs on a busy machine:

| Build | Seconds | What the step gained |
|---|---|---|
| The product as it is | 14.1, 15.7, 16.1 | |
| Signatures are remembered | 7.5, 8.4, 10.3 | 46% |
| So are charters and their amendments | 5.8, 5.8, 6.4 | 30% more |

Each story restarts ledgers and audits them, and each of those read the charter's JSON and checked its amendments again.
The soak now also remembers parsed amendments, and checks orders one by one. Those were 22% of a profile, and were not timed alone.
The memory is an overlay that only the `soak` script builds. A cache in package `charter` would have put a test's convenience in the code that checks signatures.
`make test` runs the product as it is.

The previous release's drafter was at first a process for each draft. It now answers one request after another.

**What failed.** One process with 32 threads at the lowest priority grew to 21 GB, with 16 MB live. The likely cause is a starved collector, and it now has a memory limit.
On a full machine, a process for each family got about three times the processor.

## Taking a rule out

32 planted bugs name this package. Each of the five rules has several, and each of the eleven amendments at least one.
The search found a story for those of the rules, which is kept so that the hunt takes seconds. The attacks catch those of the amendments.

Three that were tried survived the random stories, and showed what the search is blind to:

| Taken out | Why no story failed | Now |
|---|---|---|
| A case waits for an open correction | The trustees of a story answer every question, and a case judged early is put right in the next round | An attack with wary trustees |
| An adjustment counts only from the payment's payer | A forged one is undone by the cure either way | An attack that looks at the draft |
| A cure clears the highest stamp heard | The oracle lets a forged word send a purse home | Not hunted here |

Two more needed a longer search: a second refund that the payer keeps (five moves), and a corrected adjustment that has lost its case (eight).

## The long runs

| Stories | Code | Wrong |
|---|---|---|
| All 458,718 of up to five moves | "ledger: doubt a freeze that ended across a restart", in 82 CPU-minutes | None. The 60,110 of `theft` were judged on the last row's code |
| 100,000 random, from seed 2,000,000 | The same | 4: two bugs, one mistake of the oracle's, and one story of a stated limit |
| 100,000 random, from seed 3,000,000 | "mutants: refresh the patch about passing debts" | 5: three stories of two new bugs, one like a known bug, and one mistake of the oracle's |
| 100,000 random, from seed 179941450800000 | "migrate: carry a network over from the first two releases" | 1: a mistake of the oracle's. Both ends had forgotten a load that went home, and the next load paid for it. The member's total was right, and the oracle knew that limit only for gifts |
| 100,000 random, from seed 179941521000000 | The same | 3: two more stories of that limit, and [one bug](bugs/a-second-loss-found-the-account-stopped-already.md) |
| 8,000 random, from seed 77,700,000 | With that bug fixed | 1: the oracle did not know that level 1 repays a thief's spending, and books that as held twice |
| 100,000 random | With that bug fixed | 1: [a false finding](bugs/the-deep-audit-blamed-a-key-that-a-doubtful-word-gave.md) of the deep audit's |
| 110,000 random, from seed 179941699000000 | "audit: let a purse spend by the word that it may have followed" | None |
| 110,000 random | "cli: let a paused link end before the payment that must wait" | [A freeze is forgotten](bugs/a-freeze-that-a-thief-restated-is-forgotten.md), which was so before too |
| 110,000 random, from seed 179942578500000 | With that bug fixed | 2: [a round that ended too soon](bugs/a-round-was-final-while-a-duplicates-refund-was-at-sea.md), and [money left in a recalled purse](bugs/what-home-overpaid-for-a-debt-stayed-in-a-recalled-purse.md) |
| 110,000 random, from seed 179942633500000 | "api: let a member read her retired purse" | 1: [a gap in the manual](bugs/the-manual-handed-back-what-home-had-paid-for-a-debt.md) |
| 110,000 random, from seed 179942686900000 | With those three fixed | 3: [a forgotten purse's keys](bugs/a-forgotten-purse-outlived-a-successor-whose-load-was-refused.md), [a void refund](bugs/a-void-refund-stayed-void-when-its-payment-stood-again.md), and a mistake of the oracle's. A purse had gone home in two histories, and the oracle did not count the homecoming that a correction credited |
| All 491,929 of up to five moves, and 110,000 random from seed 179942733800000 | With those fixed, in 273 CPU-minutes | None. Yet that code sent a void part refund to and fro for ever, which a story told by hand showed |
| 85,000 random, from seed 179942891900000. It was stopped after 17 of the 22 families | With that fixed too | 1: [a phone that cannot spend the purse](bugs/a-phone-added-by-a-revived-key-cannot-spend-the-purse.md), which was so before too |
| 15,000 random of the three families that begin at level 1, from seed 179942970000000 | The same | None |
| All 541,362 of up to five moves, and 115,000 random from seed 179944150500000 | d3c82c33 | None |

The runbook never took more than three rounds. **Only three of thirteen such runs were clean.** Each of the others found something new, so more is likely to be there.
The four bugs have their own files, which say whether they are still open:
[a recall](bugs/a-recall-after-a-rollback-past-the-switch-misses-the-purse.md), [a freeze](bugs/a-freeze-misses-a-purse-whose-only-load-was-waived.md),
[a thief's debt](bugs/home-pays-a-thiefs-purse-whose-load-it-booked.md) and [a forged load](bugs/a-forged-load-that-level-1-corrected-is-kept.md).
