# A feed called a member's own money a payment

- Kind: wrong answer
- State: fixed
- Test: `api.TestAFeedKnowsAPurseThatAnAllowanceOpenedAfterItBegan`

## How it showed

A model acting as a tester opened a purse by a standing allowance while the owner's feed was open. The purse paid her at home. The feed gave the purpose `payment`, and the history `own`. No release had this bug.

## What caused it

A feed kept a list of the account's purses, and read it again when it saw a load. An allowance opens a purse and posts no line.

## How it was fixed

A feed keeps no list. The ledger tells its watch when the account's own purse paid an import, and the feed then asks the books as the history does.

## What it cost

Nothing.
