# A stop froze a stranger who had been given a forgotten member's number

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAForgottenPursesFreezeStopsNoStrangerWhoHasItsOwnersNumber`

## How it showed

Eve joined, loaded a purse, and was frozen. Her region was rolled back to before all that, and gave her number to a newcomer. The corrections froze the newcomer.

## What caused it

The charge for her forgotten load passed by an account that was opened later. The stop that rested on the same load did not.

## How it was fixed

It does now, by the same rule.

## What it cost

Nothing.
