# The last release's closing missed a sale after a rollback, and counted a corrected one twice

- Kind: wrong answer
- State: fixed
- Test: `web.TestATillKnowsLostLinesFromThoseThatTookTheirNumbers`

## How it showed

Models acting as testers found both. After a rollback, the closing that followed one of the last release's left out sales that had taken closed numbers.
After a restore, it counted a corrected sale that the old closing had counted too.

## What caused it

Such a closing has no digests and no export ids. Its numbers were trusted while the history kept its name, and every correction was taken for a sale that it had not counted.

## How it was fixed

Its cut is always checked by date. Once lines have been lost from it, corrections count as other money, as they did in the last release. See [the decision](../closings.md).

## What it cost

On such a device, a corrected sale that was never closed is other money too. A line that took the closing's last number within ten seconds, with the same balance, passes for the closed one.
