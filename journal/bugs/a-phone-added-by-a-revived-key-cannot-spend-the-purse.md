# A phone that a revived key added could not spend the purse

- Kind: crash or hang
- State: fixed
- Test: `losses.TestAPhoneThatARevivedKeyAddedSpendsThePurseOrNothing`, `losses.TestSearchWhatARevivedKeyDoes`

## How it showed

In a random story, a restore forgot that a key was revoked, and the member added a phone with that key. A stop then revoked the key again.
The new phone spent at home, but not her purse, even after another load. No money was wrong, and her other phone still spent the purse.

## What caused it

A purse admits no key on the signature of one that it knows to be revoked, which is right. But a stop leaves such a key at home, and home founded a new purse only when no key could spend the old one.
The search seldom met it, because Ada always signed with her newest phone. With a move that uses her oldest, 8 of 331 stories went wrong. One had no loss at all: the key had been revoked at the purse alone.

## How it was fixed

A purse sends back, as `no_key`, a load of hers that lists a key whose link it refuses because the signer is revoked. Home already answers that by founding a new purse on all her keys. No correction changed.

| Weighed | Why not |
|---|---|
| A stop also revokes what the revived key added | She may have used it honestly, to add again the phone that the restore forgot |
| A stop founds the purse anew | If her wallet repeats the revocation first, there is no stop. And it would empty her purse on a day that she did not choose |
| Home founds anew at a load, if a link's signer is revoked | That is so after every ordinary change of phones. Only the purse knows whether it admitted the key |
| Send back top-ups too | A traveller would lose a purse that her other phone can spend, without having asked for anything |

## What it cost

Her next load comes back, with what the purse held, and she loads it again. Until then only her other phone spends it.
If the new phone is a thief's, it becomes a founder. It could already recall the purse, and spend the money at home.
