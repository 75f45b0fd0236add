# A treasurer passed his daily limit by a standing allowance

- Kind: security
- State: fixed
- Test: `audit.TestOneTreasurersAllowanceCountsAgainstHisLimitAsItIsDrawn`

## How it showed

It was a known limit. One treasurer could set an allowance for another region each day, and later have them all drawn on a day when he spent his limit too.

## What caused it

An allowance counted against the treasury's limit when it was set, and not when it was drawn.

## How it was fixed

From level 4 an allowance remembers that one officer gave it. Each top-up then takes no more than the limit has left, and counts against it. The cap must still fit in the limit when it is set, but uses none of it.

## What it cost

A top-up can be cut short or declined, and the other treasury asks again at its next payment. An allowance from before level 4 was counted when it was set, and is not counted again.
