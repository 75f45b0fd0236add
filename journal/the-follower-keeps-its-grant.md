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

Grants are now numbered by the region's time. With a count, `backup allow` after a restore could draw a lower number than the forgotten grant, and lose to it.

## What is left

- A ledger from before the region's first order has no salt, so it cannot open the seal. It takes the follower for a stranger.
- A grant that was made while the follower was away is known only to the homes. The manual still asks for `backup allow` after a restore.
- Exports do not wait for the follower, so some may leave before its report arrives.
