# Retired keys can forge an export of their own time that has yet to arrive

- Kind: security
- State: open
- Test: `ledger.TestRetiredKeysForgeNoIndexOfTheirOwnTime`

## How it showed

After a routine rotation, whoever has three of the old keys can sign another export in the place of one that was written before it and is still at sea. It is credited, and the stream halts when the true one comes.

## What caused it

A true certificate under old keys must settle however late, with nothing beside it. Its root is of a size that no statement speaks of, so the destination has only the old keys' word for it.

## What was tried

Retired keys are now held to the indexes of their own time, and halt nothing once those have arrived. Pinning the root at the rotation was thought through and not built: it exposes only a forgery of exactly that size,
and the thief chooses the size. To demand a proof from the new keys would refuse every certificate that a member or a boat already carries.

## Known issue

Until the payments made before a routine change of keys have all arrived, someone who has stolen three of the old keys can forge one in their place. If keys may have been stolen, use the cure for stolen keys, which voids them at once.
