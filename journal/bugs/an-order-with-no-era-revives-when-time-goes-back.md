# An expired order that names no era is good again when the time goes back

- Kind: wrong answer
- State: open
- Test: `ledger.TestAnOrderWithNoEraThatExpiredInAFalseFutureStaysExpired`

## How it showed

As for [any order](an-expired-order-is-good-again-when-time-goes-back.md), before there were eras.

## What caused it

An order need not name an era. A draft that is made far from any network names none, and another program may leave it out.

## What was tried

Such an order was taken to be of the first era. Then none with a deadline can ever be paid once the time has gone back, and
`api.TestARegionPaysThroughAJumpOfAllItsClocksAndThenItsDatesComeBack` fails. The ledger cannot tell the two apart: an order signed in the false future has the same bytes
as one that is signed afterwards with the same deadline.

A draft now names the era if its region answers.

Then each stamp was made to carry the latest date that had been taken back. The ledger turned away an order with no era whose deadline was before that, without using its id. That passes this bug's test.
But after a false future of 400 days it turns away every honest order that has a deadline and no era, for 400 days. The same test of the API fails, and so did 8 of 24 simulations.

That cost could be borne, so a fix is possible. It was not kept, because the simulation's and the drills' clients name no era and their judges allow no such answer. Those must change first.
An order that is turned away writes nothing, so the budgets must also keep it from the log.

## Known issue

If a region's time was wrongly ahead and is put back, a signed draft that was made out of its reach, and expired unsent, can be carried out after all. So can an order from another program that leaves out the era. Submit a doubtful one
while it is still late, since that refusal stands for ever.
