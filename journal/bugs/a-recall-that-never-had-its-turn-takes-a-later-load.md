# After a restore, a recall that never had its turn can take a later load home

- Kind: wrong answer
- State: open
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

## Known issue

Suppose that a member's request for her purse is lost to a forgery or meets a halt, she loads the purse again, and her region is restored to between the two.
The new load then comes home with the rest. None is lost, but she has nothing to spend there until she loads it again.
