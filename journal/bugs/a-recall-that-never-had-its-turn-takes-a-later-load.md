# After a restore, a recall that never had its turn can take a later load home

- Kind: wrong answer
- State: fixed
- Test: `audit.TestARecallThatAForgeryDisplacedTakesNoLaterLoad`, `audit.TestARecallThatCameDuringAHaltTakesNoLaterLoad`

## How it showed

The developer who [dated recalls](a-recall-can-be-dropped-after-a-rollback-and-a-cure.md) foresaw it, and a test bore that out. Ada asks for her purse of 100, but a thief's forgery has taken the place
of her request. She loads 7 more. Home is restored to between the two, cured and corrected, and all 107 come home. The 7 should have stayed.
It is the same if her request met a halt. In both cases all 107 used to stay, which was wrong too.

## What caused it

A purse keeps the amounts only of loads that overtook a control record. This one seemed to overtake none, so it looks like a load that was made before the request, and which a rollback forgot.

## What was tried

A load's date was made to count as that of a request that had been heard. The 7 then stayed, but so did the 100. And `audit.TestARecallMadeAfterARollbackIsNotTakenForAnOldOneAfterACure`
failed, with 130 left abroad. So it was not kept. To send the 100 alone, a purse would have to keep the date and amount of every load.

## How it was fixed

Each load [names its trip](../recall-register.md), so a repeated recall takes only the loads that came before it.

## What it cost

After a loss, a recall waits for the corrections.
