# A retired purse's debt was never repaid

- Kind: wrong answer
- State: fixed
- Test: `losses.TestStoriesThatOnceWentWrongEndWell`

## How it showed

On real nodes, a member spent one load of 100 twice across a restore, and the network then switched. `corrections` said that her next load would repay the debt.
That load opened a new purse, and the treasury stayed 100 short.

## What caused it

Home paid a debt only out of what the purse had sent back, and left the rest to later loads. A retired purse gets none, nor does one of level 1.
The search could not see it, since its member never spent a whole load. The move `splurge` does.

## How it was fixed

For such a purse the trustees are asked by name for the rest, up to what she had loaded into it. No debt is listed as uncollectable while its region has more to correct.

## What it cost

A captured region can ask for that much more of a retired purse's owner, though `--spent-loads` does not approve it.
A purse that is retired after the loop has ended needs another round, and nothing prompts that.
