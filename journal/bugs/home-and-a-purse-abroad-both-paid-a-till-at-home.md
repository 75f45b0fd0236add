# Home and a purse abroad both paid a till on the member's own island

- Kind: wrong answer
- State: fixed
- Test: `audit.TestHomeAndAPurseAbroadPayASaleOnHerOwnIslandOnce`, `audit.TestACorrectionMovesNothingOfASaleThatAMemberPaidAgainAtHome`

## How it showed

A tester found it, with no fault. A member paid a till on her own island from home, and her purse on another paid the same code. The stall kept both. The wallet does not do this.

## What caused it

A ledger noted the sales that purses and imports paid, and not those of its own members.

## How it was fixed

It notes them all, and turns the second payment away as `already_paid`. No correction moves such a sale back: if a restore forgot the first payment, that is
[the open bug](two-other-regions-pay-one-sale-across-a-restore.md).

## What it cost

Every payment of a till's code now takes a lookup, and leaves a row for ever. That was not measured. It is part of format 12 of the store.
