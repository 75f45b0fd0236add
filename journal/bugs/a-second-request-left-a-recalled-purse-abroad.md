# A second request left a recalled purse abroad

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAPurseThatWasAskedForTwiceComesHomeOnceAfterARestore`

## How it showed

A tester of [an earlier fix](a-restored-purse-came-home-twice.md) found it, on real processes. Ada's homecoming waited under a cap, so she asked again. The purse's region was then restored.
The money stayed in the purse, though she had been told that it would come home.

## What caused it

Her second request was answered "nothing left", which was true only because of a homecoming that home never credited. Home does not repeat a request that has been answered.

## How it was fixed

That answer names the purse's last pending homecoming, and home takes the request to be met only if it has credited that one.
Holding the answer back would not do: home would repeat a request that had been met, and the purse could go home twice.

## What it cost

A field in that record and in a purse's row, within the new formats of slices and the store.
If the second request sends a later sum that overtakes the homecoming, [a restore may still leave the money in the purse](a-restore-can-leave-a-recalled-purse-abroad.md) until its owner asks again.
