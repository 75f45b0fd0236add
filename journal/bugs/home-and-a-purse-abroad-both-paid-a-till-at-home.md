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

Every payment of a till's code now takes a lookup, and leaves a row of 29 bytes for ever, which is never archived. It is part of format 12 of the store. The time was not measured.

The deep audit's [memory now grows with every sale](the-deep-audit-holds-every-sale-in-memory.md). And a program whose own ids begin with `sale`, and agree in their next eight bytes,
has its second local payment of one amount to one payee refused as `already_paid`, as [api.md](../../docs/api.md) says.
