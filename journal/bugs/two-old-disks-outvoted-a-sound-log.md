# Two old disks outvoted a sound log whose store had rotted

- Kind: lost data
- State: fixed
- Test: `consensus.TestTwoOldDisksDoNotOutvoteALogWhoseMachineIsLost`

## How it showed

Three nodes with no marks acknowledged a payment. Two were put back on old disks, and the third set its store aside. It voted for a node that lacked the payment, and then wrote over the last copy.

## What caused it

To a candidate short of its floor, a rotten node counted as a lost one, and that is enough to be the fifth of five.

## How it was fixed

It ignores a candidate that lacks an entry which its log knows to be committed, and its status says so. `backup restore --with-log` then brings the region back. [Its very last entries](two-old-disks-outvote-a-rotten-nodes-last-entries.md) have since been covered too.

## What it cost

Nothing: such a candidate must never win.
