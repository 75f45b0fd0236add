# A freeze that a restore forgot is lost, if a thief then states it again

- Kind: security
- State: fixed
- Test: `losses.TestAFreezeOutlastsARestoreThoughAThiefsCopyHadStatedItAgain`

## How it showed

In one of 110,000 random stories, a restore forgot that an account was frozen, and only her purse's region remembered. A thief's copy of her home then told that region of the freeze again.
After the cure, no stop was drafted, and both her account and her purse were thawed.

## What caused it

A purse stops listing a lost freeze once home has told of it again. It kept no trace of that, so it could not take the freeze up again when the keys that told of it were made void.

## How it was fixed

At level 2 a purse remembers for good that its freeze had been lost and told again. If a cure then voids those keys, it lists the freeze as doubted, and the trustees are offered an unproved stop.

Doubting every freeze by void keys would have needed no new field. But a thief who froze every traveller would then have left the trustees a stop to judge for each.

The first fix remembered that only until the next thaw, so a thief who froze the account and then thawed it still erased the freeze.
The deep audit also passed a backup that had dropped the new field. A second reader found both, and each has a test.

## What it cost

Some bytes in such a purse's row. After a loss and a cure, the trustees may be offered a stop for an account that was once frozen across a restart, and rightly thawed since. A region at level 1 still forgets the freeze.
