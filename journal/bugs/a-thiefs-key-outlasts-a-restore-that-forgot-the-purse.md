# A thief's key outlasts a restore that forgot the purse

- Kind: lost data
- State: fixed
- Test: `losses.TestAPurseThatHomeForgotTakesOnlyTheKeysThatWereAddedUnseen`

## How it showed

A tester, which was a model, restored home from a backup older than her purse. A stolen phone then added a key, and she revoked the phone at the purse. The added key stayed, and paid 800.

## What caused it

Home recorded when it told each purse that it knew of. It took any other purse to be a later one, and so to have seen the key.

## How it was fixed

For every other region it records where the streams' generation began. A purse whose last word is older than that has not seen the key.

## What it cost

An added key keeps about ten bytes for each region whose streams have been restarted.
