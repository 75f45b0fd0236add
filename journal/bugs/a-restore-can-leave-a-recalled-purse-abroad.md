# A restore can leave a purse abroad, though its owner was told that it would come home

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAPurseComesHomeAfterARestoreThoughALaterSumOvertookIt`, `audit.TestAForgedRecallAndAForgedLoadDoNotPassATrueRecallOffAsAnOldOne`, `audit.TestARecallThatAForgottenLoadOvertookOutlastsARestartOfThePursesRegion`, `audit.TestARecallThatAForgottenLoadOvertookOutlastsARestoreOfBothEnds`, `audit.TestARecallThatAForgottenLoadOvertookOutlastsARestartOfHome`, `audit.TestARecallThatWasMadeTwiceAndThawedDuringAHaltOutlastsARestore`

## How it showed

A developer's tests show what is left of [an earlier bug](a-recall-can-be-dropped-after-a-rollback-and-a-cure.md).

Ada asks for her purse, it is paid 20, and she asks again. The 20 reaches home and the first 100 does not. The purse's region is restored to before both, and the 100 stays there.

Or a thief of home's keys forges a recall with a date to come, and a load. Home is restored and cured, and her true request, which had not arrived, is passed over.

A tester found a third way, on real nodes. A load overtakes her request, and home is restored to between the two. The purse's region is restarted or restored before the request reaches it, and the 100 stays.
So it does if home was restarted, or either region cured, between the request and that load.

Or home is rolled back past a load, and she asks twice while her purse is frozen. It is thawed during the halt, and home is restored to between her requests.

## What caused it

The second homecoming answers her last request, and home does not repeat one that has been answered.

A purse that has heard a later date is back to judging by numbers, with all the faults of that. A clock that was wrongly ahead leaves such a date too.

Once it has corrected a later load, home does not repeat a request to a region that may have lost history. That region may have honoured it, and forgotten.
Nor does it repeat one after correcting a load of a later generation.

A thaw during a halt takes back only the latest date. The purse has not kept the one from before the freeze.

## What was tried

A homecoming that might overtake another was made no answer, and a record named the earlier one instead. The first test then passed. But home repeated a request whose money had come. With a backup from between the two requests, in
`audit.TestASumThatOvertookAHomecomingDoesNotGoHomeAgainThoughCorrectionsComeLate`, the 20 went home twice and the treasury paid. That is worse, so it was not kept.

Dates cured the forged load alone. They cannot cure both forgeries: the purse has then heard just what it would have heard of a true later recall and a true new trip, and home has lost the history that would tell.

Home was made to repeat such a request unless it knew of an answer. The test with a restart then passed. But in the one where both ends are restored, the later load went home too,
and left a traveller with nothing. A restart may end a fork, so it can have lost as much as a restore. It was not kept.

Home was made to leave the purse to judge, whatever the load's generation. The test with a restart of home passed, but [an old request then took a later trip's load](a-dropped-recall-took-a-later-trips-load.md). That was undone.

## How it was fixed

A recall became [a register](../recall-register.md). Home repeats it in every generation, so neither end must guess whether it was honoured.

## What it cost

After a restore of the purse's region, the repeat can also take home a payment that somebody made to the purse since.
