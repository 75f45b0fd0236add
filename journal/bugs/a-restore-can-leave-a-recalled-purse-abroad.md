# A restore can leave a purse abroad, though its owner was told that it would come home

- Kind: wrong answer
- State: open
- Test: `audit.TestAPurseComesHomeAfterARestoreThoughALaterSumOvertookIt`, `audit.TestAForgedRecallAndAForgedLoadDoNotPassATrueRecallOffAsAnOldOne`

## How it showed

A developer's tests show what is left of [an earlier bug](a-recall-can-be-dropped-after-a-rollback-and-a-cure.md).

Ada asks for her purse, it is paid 20, and she asks again. The 20 reaches home and the first 100 does not. The purse's region is restored to before both, and the 100 stays there.

Or a thief of home's keys forges a recall with a date to come, and a load. Home is restored and cured, and her true request, which had not arrived, is passed over.

## What caused it

The second homecoming answers her last request, and home does not repeat one that has been answered.

A purse that has heard a later date is back to judging by numbers, with all the faults of that. A clock that was wrongly ahead leaves such a date too.

## What was tried

A homecoming that might overtake another was made no answer, and a record named the earlier one instead. The first test then passed. But home repeated a request whose money had come. With a backup from between the two requests, in
`audit.TestASumThatOvertookAHomecomingDoesNotGoHomeAgainThoughCorrectionsComeLate`, the 20 went home twice and the treasury paid. That is worse, so it was not kept.

Dates cured the forged load alone. They cannot cure both forgeries: the purse has then heard just what it would have heard of a true later recall and a true new trip, and home has lost the history that would tell.

## Known issue

If a member asks twice for her purse, only the later sum reaches home, and the purse's region is then restored from a backup, the earlier sum can stay in the purse.
So can her money if her own region loses history after a thief of its keys has forged a request in her name. None is lost, and asking again brings it home.
