# The last ways for one party to hinder a region

[The penetration test](review-pentest.md#left) and [the final check](final-check.md) left four things open, and the documents had been narrowed to fit them.

## A forgery that took all the room

A region's holdings are bounded, so that no sum overflows. One forged export of that size made it refuse every import, even after the cure.

| Option | Why not |
|---|---|
| A limit on one export | The forger sends more of them |
| Wider arithmetic | Balances must still fit in JavaScript's numbers, and every total in statements would change |
| A limit on each peer's net imports | Honest trade round three regions is all one way between any two, and would reach it in the end |
| **A share for each peer, of which no more counts than the region holds** | |

The share is fresh in each generation, so the cure renews it. An import pays one division for it. Our first design forgot that the forger has purses in every region,
and could send his money through an honest one to use up *its* share. So a third region's purses get only half a share.

**What is left.** A member of the honest region who is given the money can still use up that share. A destination cannot tell such a region from a captured one,
and must stop a captured one somewhere. It blocks one direction of one pair, and the refused payments are refunded. Caps on inflow prevent it.

**Why the checks missed it.** The tests of overflow asked only that the export be refused and no sum wrap, and none then sent an honest one from elsewhere.

## Thirty-nine purses

Each purse had an account's budget, and its exports are written at their destination too, where no account is charged. Charging the member there would need a
meter for every foreign payer, and would hold up a whole stream, since exports travel in order. Instead a purse's order that sends anything abroad is charged once
for each region in which the member could have a purse. What a traveller pays locally costs what it did.

The test has nine regions and a small budget. Before, an account and a purse each got 340 payments abroad. By calculation the 511 GB a week become 13, beside the 137 that
the member's own account can write. We did not run a week. **The checks missed it** because every test of a budget had one region in view.

## A node that is behind

A node judges budgets by what it has applied. To refuse in apply would need the meter in the ledger, and to catch up before every order would add a round trip to each payment.
Now a node catches up four times a second in the background. An order waits for a catch-up of its own only if none has succeeded in the last second, or if its
account is within 128 MiB of its limit. That is over three seconds of the fastest writing that we have seen from one account. Any other payment pays for one reading of the clock.

A node that is cut off now answers "busy" when the catch-up gives up, where it used to when the proposal did. While disks are low a whole share is less than the margin, so there an account that owed nothing
may overdraw it by a second's writing, and waits the longer. A restart or a snapshot still forgets a count.

**Why the checks missed it.** The tests' helper caught each node up before it offered an order.

## Keys that were merely rotated

Seed 1319568013000026 minted one unit with keys that had been rotated out. We printed the victim's state at that moment. It had both amendments, and no statement at
all from the source. The two had never traded, so nothing had needed a voyage after the statement was signed, and the audit reads each statement at its own home.

The victim cannot tell that forgery from true cargo on a slow boat. We could have skipped old keys' cargo from the amendment until the statement. But an amendment can
reach a destination before it reaches the source, whose true cargo and certificates would then be turned away for the length of a split, or for ever if the source were lost.
The thief would lose little, since he can forge before the amendment arrives. So the system stays, and keys that may have been stolen need the cure.

The promise begins "once the new keys' statement has come", and the simulation assumed that it had. Now it sails until the victim holds a statement later than the forger's keys,
and fails if none comes. Where the victim already holds one, it does just what it did. It still catches the planted bug `retired-keys-certify`.
