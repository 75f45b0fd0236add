# A suspended treasurer's standing allowances went on

- Kind: security
- State: fixed
- Test: `ledger.TestOnlyATreasurersSuspensionEndsTheTreasurysAllowances`

## How it showed

A model acting as a tester found it. An allowance that a stolen key had set kept topping up another region's treasury after the key was suspended. If that was the only treasurer, nobody could end it.

## What caused it

A [suspension](../suspensions.md) took away the key's rights, and a top-up needs no key.

## How it was fixed

Suspending a treasurer ends all of the treasury's allowances, as a recovery does a member's.
An allowance does not record who set it. To end only those that one officer signed would have spared all that were set before level 4.

## What it cost

Honest allowances end too, and a treasurer who serves must set them again. Suspensions begin at level 4, so no released log has one.
