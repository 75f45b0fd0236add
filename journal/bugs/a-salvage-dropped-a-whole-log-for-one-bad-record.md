# A salvage dropped a whole log for one bad record

- Kind: lost data
- State: fixed
- Test: `consensus.TestASalvageGivesThePaymentsBeforeARottenRecord`

## How it showed

The 56th of 60 payments had rotted in a surviving disk's log. `backup salvage` gave none of the 55 before it, though it did warn. A quiet region's store may not have been flushed for weeks.

## What caused it

A log opens after its last gap. A running node had learnt to apply the committed entries before a gap, and salvage had not.

## How it was fixed

Salvage crosses a log as a running node does, as far as it can.

## What it cost

Nothing.
