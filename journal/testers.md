# Testers

In the correctness round's third session, testers who had written none of the code tried to make the real programs lose data or answer wrongly. Each had the promises and the
known bugs, and a part of the system. A find had to repeat on unchanged programs, and to pass with its trigger left out. Each fix then went to a new tester. Every bug's
[file](bugs/README.md) says who found it.

## The first four, at a40b8910

| Part | Finds | What held |
|---|---|---|
| The core | Two small ones, and two of six leads were real | Four million payments under power cuts, wipes, rot and frozen disks, by a checker of the tester's own |
| Clients and connectors | Nine, and two leads. The worst [paid twice after a restore](bugs/a-retry-by-id-paid-again-after-a-restore.md) | 210,000 orders and 1.27 million lines of feeds under faults; 393 killed commands; 105,000 cancels by link |
| The operator's tools | Six, and five leads. The worst [sent a purse home twice](bugs/a-restored-purse-came-home-twice.md) and [made money](bugs/the-order-of-confirmations-made-money.md) | Some 250 random disasters; 199,000 payments through salvages under load |
| Every promise | [One](bugs/a-brief-read-error-condemned-five-sound-stores.md), beside the [outside check](outside-check.md)'s known six | |

## The fixes

**Every tester of a fix found something.** Two lessons came of it.

- **A cure for a stall lost a payment.** Letting a leaderless node take entries from rotten logs [elected it under a replaced membership](bugs/a-sequel-elected-a-leader-under-a-replaced-membership.md).
  No test had mixed rot with replacements. One now does, and the next tester found nothing in 78 rounds.
- **A remedy that moves money by nobody's order is never final,** since the next restore or cure can undo its reason. One such caused three worse bugs, and
  [was removed](bugs/two-other-regions-pay-one-sale-across-a-restore.md).

Most of what is left needs two disasters at once, and a refund or a purse in flight across both. The testers have not stopped finding such cases.

## Seen, and not judged a bug

- After a blackout with three nodes back and one slow clock, the region's time stands still, and an order past its deadline by the wall is taken. That cannot be told from two fast clocks.
  The [threat model](../docs/security.md) now says so.
- After a key rotation, `corrections` may draft a refund's charge and leave out its payment's credit as unproved. It says so and exits 1, and the audit shows the gap until `--unproved` is given.
- A stranded `purse home` under an id of all zeros is sent again, as its holder had asked.

## Leads that nobody has tried

- A revoked key that a restore revives could spend an uncorrected purse, and `--spent-loads` would then charge its owner at home.
- A rotation in the payer's region may leave a remembered refund DISPUTED for ever. An unproved credit that the trustees decline may keep a plan NOT FINAL.
- Neither `status` nor `submit` says that an issue went to a treasury's debt.
- If a volume has rotted on all five nodes unnoticed, up to five runs of `backup make` fail before one is made.
- A leader that is short of disk takes an eighth of the relay's quota whatever room is left, which at a quota of 1 GiB is more than the floor.
- A store that is read through after a failed read is given up for any rot, even in a file of ids that could be mended.
- A virtual machine that is frozen together with its steady clock may still date an entry before the pause.
- One passing read error makes the scrub call a sound volume rotten. `tickMending` does not check that a fetched snapshot is still ahead of what has been applied.
- Forged answers to recalls; a relay that swallows cargo; refunds during a flood; torn writes on real nodes. The tests of `api`, `node` and the pages run only on account numbers in order.

## The simulation

Two full runs of the tests each failed on one fresh seed. One showed [a gap in its judge](changed-tests.md#a-relays-second-load), and one [a bug of consensus](bugs/a-mended-node-set-the-regions-clock-to-nothing.md).
2,387 other fresh seeds passed at fce5bcf7, and 1,318 with that bug fixed.

## Tests that failed on a starved machine

A full run of the tests at a40b8910, beside the testers and at a load average of 400 to 500, failed four stories of the pages and seven scripts of the command line.
Two of the scripts showed [a bug](bugs/a-certificate-was-called-a-duplicate-of-its-own-copy.md), and one [was wrong](changed-tests.md#a-relays-second-load). In the other eight the nodes
gave no answer for seconds, and the page or command truly said so. Those were not changed, and passed in the next run.

# The last session

## The first four, at ef968b82

| Part | Finds | What held |
|---|---|---|
| The core | Four, each of which left a region stuck. The worst: one lost volume stopped all trade with a neighbour | Six million payments under rot, kills and torn power cuts; some 50 clocks set back |
| Clients and connectors | Six wrong answers. The worst [had a trader refund a sale twice](bugs/a-refund-that-went-again-was-no-refund-to-the-till.md) | 193 payments by real wallets under faults; a till through 204,000 payments |
| The operator's tools | Four, and eight small untruths. The worst: `backup make` pruned the only copy of a lost history | The README's commands and first payment, word for word; 45 random disasters |
| Every promise | Four, all about sales and refunds, beside the outside check's known six | Six of ten random runs were clean, and the rest showed those finds |

## The fixes

**Again every tester of a fix found something,** up to the last minutes. Most finds were older than the fix. These were caused by one:

- Shedding late hedges stranded phones behind a hung node. It gained nothing either, and [was undone](under-load.md#a-stall-of-the-whole-region).
- Leaving out a cancel whose volume was away let its payment be credited later.
- Noting every sale made [the deep audit's memory grow with them](bugs/the-deep-audit-holds-every-sale-in-memory.md).
- Dated recalls took a later payment home if a clock was put back, and the cure for one dropped recall took a later load home. The first was fixed, and the second undone.

**Recalls of a purse are the weakest part.** Each of three rounds of changes closed some ways and showed others. None of those left loses or doubles money.

## Leads that nobody has tried

- A volume that has rotted alike on all five nodes, and is still there, does not count as lost. By the code it still stops `confirm`, and can still hold up trade.
- Rot in Pebble's manifest may roll a store back silently. A store that was set aside for failed reads is never tried again.
- A key that a restore forgets, and that is added again to look only, on a device that keeps its old summary.
- A Go program that is handed an id by another, within ten seconds of both a restore and its own start.
- A relay that swallows cargo; a rolling upgrade; a frozen virtual machine; tears smaller than a page; currencies with no or three decimals.

## The round's first proofs

The 132 failing tests with which the round began were run at ef968b82, and 103 passed as written. Twelve more passed at 65772224, once they gave the words that fixes now ask for
(`--destroyed`, `reopen`, a treasury's consent) or built again. Of the other seventeen:

| | |
|---|---|
| Two | Fail as they should: a resumed snapshot and a revived key are open bugs |
| Two | Cannot pass as written: three nodes with no marks after a blackout, and the runbook's old figures for disk |
| Thirteen | Prove nothing now. Two do not build, one was not run to its end, and ten fail because, by their output and code, they no longer set their case up. They were not ported, and each bug's own test stands in for them |

## The last soak

1,515 fresh seeds of the simulation passed at b85b3349, and 2,517 at c308d47c, whose program is the final one. None failed. That is far short of the 50,000 that were asked for.
The second soak ran on twelve other cores of the machine while the [last outside check](outside-check.md) did.

## The last three, at 2cc492d9

Each was a model that had written none of the code. None made the core lose or double money, and each found new bugs.

| Part | Finds | What held |
|---|---|---|
| The core | Five. The worst [made local sales wait behind a flood](bugs/sales-waited-behind-a-flood-if-the-trader-had-a-purse.md) | 39,000 recorded orders, and a storm of 74,000 payments, under kills, cuts, old disks and boats |
| Clients and connectors | Eight false statements about money, six of them about corrected lines | 420 commands, 168 payments by phone and 394 webhooks under faults |
| The operator's tools | Four. The worst confirmed a recovery that the follower lacked | Upgrades and migrations from all four releases; 57 rollbacks, each detected |

Five testers then took the fixes, and four of them found regressions. One fix [let inflow pass the cap](bugs/corrections-filled-a-cap-with-balanced-trade.md), and was undone.
A sixth took the fixes of those, and found two smaller regressions, which are [open](bugs/a-registrars-retry-dropped-her-saved-lowering.md).
