# An allowance outlasts the key that set it

- Kind: lost data
- State: fixed
- Test: `ledger.TestAKeysAllowanceAndRaiseEndWithItAndOthersStay`, `ledger.TestADismissalEndsATreasurersAllowanceAndAnOfficersKeyThatReads`

## How it showed

A tester, which was a model, had a stolen phone give an allowance for the whole balance in a split. The owner revoked the phone, the link opened, and all her money left for a purse. A dismissed treasurer's allowance drew on the treasury likewise.

## What caused it

An allowance did not record its key. Only a recovery and a suspension ended allowances.

## How it was fixed

It ends with the key that gave it. One from before level 5 ends with any key that could have given it. A dismissal ends them from the switch to level 5, since an audit cannot place an amendment before or after an activation.

## What it cost

A member who retires a phone must give again the allowances that she gave with it. One whose key was revoked before level 5 stays in force.
