# A recall that came late took a later load

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestARecallLeavesTheLoadsThatWereMadeAfterIt`

## How it showed

A member asked for her purse home, loaded it again for a new trip, and carried that certificate by hand. The older request then arrived, and left her abroad with nothing.

## What caused it

A recall sent home the whole balance. It knew which loads were older, and refused those if they came late, but nothing remembered which loads were newer.

## How it was fixed

A load that arrives ahead of a control record written before it is remembered, and a recall leaves such loads in the purse.

## What it cost

A few small rows for each load that overtakes control.
