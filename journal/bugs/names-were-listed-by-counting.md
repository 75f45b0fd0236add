# Any key listed every member's name, by counting

- Kind: security
- State: fixed
- Test: `api.TestAMemberCannotListNamesByCountingNorByPayingEveryone`, `api.TestAnAccountThatAsksWithoutRestIsToldFortyEightNamesADay`

## How it showed
A read-only key asked for the payee behind each account number in turn, and was told 5,000 names in seconds.

## What caused it
A payer must be told whom she is paying, numbers run in sequence, and nothing limited the asking.

## How it was fixed
Each node tells an account 100 names at once, and then one every half hour. [Names, without a directory](../names.md) has the design.

## What it cost
A member who looks up hundreds of payees in a day sees addresses without names. One who asks all five nodes without rest still learns 240 names a day.
