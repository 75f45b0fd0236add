# A clock that went back moved a purse's spending across the cure

- Kind: lost data
- State: fixed
- Test: `audit.TestAThiefOfARegionsKeysGetsNoKeyOfATruePurse`

## How it showed

A region heard of a cure while its time was ahead. Once that was put right, Ada added a device and spent her purse with it, and the corrections repaid her all of it as a thief's.
The other way round, what a thief had spent while the time was ahead was never repaid.

## What caused it

A purse's lines were divided at the cure by their dates.

## How it was fixed

A purse notes how many lines it has when it first follows a word from after the cure. It takes no order between the cure and that word, so those lines hold all that a thief did.

## What it cost

A number in each account's row, in place of a date in each peer's. A payment that home makes to a purse between the cure and that word leaves its repayment to the trustees' judgement.
