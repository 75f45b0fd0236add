# A recall was dropped after a rollback and a cure

- Kind: wrong answer
- State: fixed
- Test: `audit.TestARecallMadeAfterARollbackIsNotTakenForAnOldOneAfterACure`, `audit.TestAForgedLoadDoesNotPassARecallOffAsAnOldOne`, `audit.TestARecallIsNotTakenForTheOneThatARollbackForgot`, `audit.TestARecallMadeAfterARollbackOutlastsARestore`, `audit.TestAForgottenHomecomingDoesNotAnswerALaterRecall`, `audit.TestAPurseComesHomeAfterARestoreHoweverManyPaymentsWereAheadOfItsHomecoming`

## How it showed

A tester foresaw it, and a test bore that out. Home is rolled back past a load that had arrived, Ada asks for her purse, and home is then both restarted and cured of stolen keys. The purse stayed.

A developer's tests showed other ways to the same end. A thief forged a later load. Her request had the number of one that the rollback forgot. Home was restored, and
corrected a forgotten load or homecoming before it asked again. Or the purse's region was restored, and [her homecoming was behind 16 other exports](a-second-request-left-a-recalled-purse-abroad.md).

## What caused it

Both ends judged a recall's age by numbers and indexes. A home that is rolled back uses those again, so a forgotten load or recall looks newer than it is.

## How it was fixed

A recall carries its date, and a purse keeps the latest that it has heard. It takes a recall for an old one only if the date agrees.
When a correction seems to show that a recall has had its turn, home still asks, and says that it may be old. It does not if the purse's region has lost history too.
A purse's pending homecomings are listed apart, so the last is found without a search. [Some ways are left](a-restore-can-leave-a-recalled-purse-abroad.md).

## What it cost

Version 5 of slices and seals, format 12 of the store, and new versions of the log and of the nodes' protocol. Two fields in a recall and in each of two rows, and a row for each pending homecoming.

Suppose that a thief's forgery takes the place of a true recall, a true later load arrives, and home is restored to between the two. The purse has never heard that recall,
so it now honours it, and [the later load goes home too](a-recall-that-never-had-its-turn-takes-a-later-load.md).
