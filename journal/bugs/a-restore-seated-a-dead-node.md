# A restore seated a dead node in place of its spare

- Kind: crash or hang
- State: fixed
- Test: `node.TestARestoreFollowsEverySwapThatWasSigned`

## How it showed

In the simulation, two spares were swapped in while an amendment crossed them, and the region was then restored from an older backup. Its founders waited for ever for one of the dead nodes, and that node's spare was left out.

## What caused it

Only the first swap had been signed when the amendment came. The log decided both again, in the order of the nodes' places, and both were signed.
The restored books knew only of the first when they took the amendment, so they decided that one again, for the epoch that the log had given to the other. They then refused both signed swaps as rivals.

## How it was fixed

A restore takes every amendment and every signed swap first. Only then does it decide again what was crossed and is still missing.

## What it cost

Nothing.
