# Late orders

## The problem

On real nodes, `resend` turned a daily limit of 20 into 5,000. The old order had never arrived, and the ledger applied orders as they came.
The command line had 155 lines that guessed which of its saved orders a new one ended. They had been mended again and again, and could not see another machine.

A model drew up the design below on paper, and another wrote its judge: the family `desks` of `internal/lab/losses`, which failed before the change.

## What was chosen

A limit, an allowance and a freeze each have a version, and an order may name the one that its signer saw. That costs 17 bytes an order, one row for each setting, and one read.
The version is no part of the order's identity, so a retry from anywhere still gets the first receipt.

| Option | Why not, or why |
|---|---|
| One version for a whole account | A thief who kept changing the limit would starve a freeze, and two unrelated saved orders would refuse each other |
| The value that was seen | A limit of 20 that is set again, or an allowance that is ended though none stands, leaves the value as it was |
| A count | A rollback brings a count round again |
| The last order's digest | Sound in the ledger. But after a restore, `resend` cannot tell a thaw that is older than its forgotten freeze from one that is newer |
| **The last order's time, and ten bytes of its digest** | Chosen. The ledger asks only whether two are equal, and `resend` compares their times |

## Wrong guesses

- **That added keys and invitations would name a version too.** An `add_key` travels in a purse's deed, so a new form of it would have waited for the whole network's switch.
  But a key is added only once, so a late one can undo only a revocation that found nothing to revoke. The ledger now remembers those, which protects every program's orders, with no new form. Invitations are alike.
  A barred key can still be given by a recovery, or a thief could bar the key of a hand-over from inside a frozen account.
- **That a freeze would name the last freeze or thaw.** The second of two registrars would have been told "refused" of an account that was frozen. It names the last thaw.
- **That the outbox could stay oldest first.** Two saved limits name one version, so the older would win and the newer be refused. Of one setting, the newest goes first.
- **That an order of 0.3.0 could just be looked up.** A registrar may not look an id up, and "not found" promises nothing. `resend` sends it long expired instead, as the wallet does, which gets the first receipt or uses the id up.
- **That all the command line's guessing could go.** A restore may forget both a freeze and its thaw, and then only the outbox knows of the thaw. So an order that has been carried out still ends the saved ones about its setting.

## What stays unconditional

Revocations, recoveries and recalls name no version, or a thief could starve them. He can [starve a lower limit](bugs/a-thief-can-hold-off-a-lower-limit.md), until his key is revoked or the account is frozen.

## Refunds

A refund was to name its line's account too. That needed no new form: the order names the account, and a line of the same number in another purse has another time.
The hole was in the command line, which read that time afresh for a retry from another machine. It now asks for it with any id that it has never seen.

## Deadlines after a blackout

| Option | Why not, or why |
|---|---|
| Turn an order away while two clocks call it late | Two fast clocks would stop every wallet for as long as two nodes are down |
| Begin an era, just as a step back does | No new format, but each power cut on an island whose clocks have no batteries would void the drafts that are on boats |
| **Begin an era, and count in the stamp how many such have come since the last step back** | Chosen. A draft ends only with a step back. It adds a byte to each stamp from then on |
| Also ask for an era of any order whose deadline two clocks call past | It would cover programs that name none. But two fast clocks would stop those programs, which the simulation forbids |

The first build began 1,203 eras in a minute of its test, since the leader looked for its own restart in a stamp that had already been replaced. Each process now begins at most one.

## What a tester found

A model tried this on real nodes. Nine orders that 0.3.0 itself had saved were resent after the activation, and none undid a later one. Of 908 payments through six blackouts, none was lost or doubled. It found three faults:

- **One era for each process was too many.** With all clocks at 1970, three rolling restarts took the era from 4 to 9, and each could expire orders. A node that takes a stamp from the leader who made it now begins none.
  A first draft of that trusted any entry of the present term, but a log can also be mended from a peer's, with no leader. A node that leads before it has taken such a stamp still begins an era.
- **A limit that is in force stays saved while the follower is away.** So after limits of 20 and 5,000, another of 20 was stopped as a repeat. A limit is now never stopped so, and an unconfirmed order ends the saved ones about its setting.
- **A proposed allowance went on waiting after it was overtaken,** and stopped the same terms from being proposed again. It now lapses.

A fourth was fixed later: [a phone with no signal](bugs/a-blackout-stops-phones-with-no-signal.md) went on naming the era that the blackout ended.
