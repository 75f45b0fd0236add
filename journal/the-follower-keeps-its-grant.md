# The follower keeps its grant

## The problem

The grant lived in the nodes' homes, and three scripts on real nodes showed it go back with them. The follower is the one machine that is outside every snapshot.

## What was chosen

The options were weighed and not built, so they have no figures.

| Option | Verdict |
|---|---|
| A row in the ledger | It outlasts a restore from the follower, and no rollback |
| The follower keeps the signed grant in the clear | The first guess, and wrong: the grant names the recipients, with which its keeper could add files to the copy |
| Sealed under a node's key | Keys rotate, and a recovery may have new homes |
| Sealed under a secret from the id index's salt | Chosen. Every backup and snapshot has the same one |

## Ancestry in place of numbers

Grants were first numbered by the region's time, and that [bred a bug](bugs/a-dismissed-follower-came-back.md).

| Option | Verdict |
|---|---|
| The generation and a counter | A rollback changes no generation, and takes the counter back. So a forgotten third grant beats a new second one. Nor does it tell a restored region of a dismissal |
| Every grant lapses at a restore | Safe, but a restored region then has no follower until someone remembers |
| Each grant has a random id, and lists the last 32 that it replaces | Chosen. A grant made after a rollback is in no forgotten one's list. No number, however high, blocks the next operator |
| The ledger names the newest id | Chosen too, from level 3. Every later backup then knows of a dismissal |

A grant whose operator has left keeps its rank, and only lapses.

## What is left

- A ledger from before the region's first order has no salt, so it cannot open the seal. It takes the follower for a stranger, but [a node's signature outside the seal](bugs/a-rollback-to-before-the-first-order-raises-no-alarm.md) raises the alarm.
- A grant that was made while the follower was away is known only to the homes. The manual still asks for `backup allow` after a restore.
- After a rollback to before the follower's first copy, exports do not [wait for it](waiting-for-the-follower.md), so some may leave before its report arrives.
