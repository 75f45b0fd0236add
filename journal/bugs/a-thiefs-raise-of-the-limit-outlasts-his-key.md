# A thief's raise of the limit outlasts his key

- Kind: security
- State: fixed
- Test: `ledger.TestAKeysAllowanceAndRaiseEndWithItAndOthersStay`

## How it showed

A tester, which was a model, suspected it from the code, and the judge of rights showed it: a day after the revocation, the limit that the thief had asked to lift was gone.

## What caused it

Only a recovery ended a raise that still waited.

## How it was fixed

The raise records its key, and ends with it. The history shows the limit that then holds.

## What it cost

Her own raise ends if she removes the device that asked for it within the day.
