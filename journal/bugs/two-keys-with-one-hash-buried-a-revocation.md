# A thief buried his revocation under two keys with one hash

- Kind: lost data
- State: fixed
- Test: `audit.TestAThiefCannotBuryHisRevocationUnderKeysThatShareAHash`, `audit.TestNoRecoveryGivesAKeyThatPursesWouldTakeForARevokedOne`

## How it showed

A thief filled Ada's row of keys, so that his would be the next to leave it. Two of his decoys had one hash, and took a minute to find. She revoked his key, added
her own and loaded a purse. After a restore he spent her money.

## What caused it

A list of 32 revoked keys means that some may be missing. The purse keeps a set of hashes, counted 31, and confirmed them as all.

## How it was fixed

An account takes no key that has the hash of one in its row. The refusal is `key_known`.

## What it cost

Up to 48 hashes when a key is added. An honest key is refused less than once in 2⁵⁸.
