# The wallet showed old figures and misleading words

- Kind: wrong answer
- State: fixed
- Test: `web.TestSafetyShowsWhatEachAccountHasLeftAndNoOldFigure`, `web.TestAStatementIsNotShownUnderOtherDates`, `web.TestASearchSaysWhatItLeftOutAndWhatHasNotArrived`, `web.TestAMistakeBeyondABalanceOrALimitGetsTrueAdvice`, `web.TestARequestAbroadNamesTheSumThatItAsksFor`, `web.TestWithNoNetworkAWalletShowsFiftyLinesAndAPaymentAbroad`, `web.TestANewContactRenamesNoOldOne`, `web.TestAnInvitationIsTakenAsTheCommandLinePrintsIt`

## How it showed

A model acting as a tester found it. Safety gave an old figure, and none for a purse. A statement stood under other dates. A search left things out in silence. A request said "Asked 0.01", and a limit stopped its return with no advice. With no network there were 16 lines. A new contact renamed an old one, and a pasted invitation was refused.

## What caused it

Each screen showed what it had at hand, without asking whether that was fresh or whole.

## How it was fixed

A figure shows only while it is fresh and belongs to what is asked. A search says what it left out. A return may be made in parts. The device keeps 50 lines. A known address is refused as a new contact, and an invitation may come with its command.

## What it cost

One more read of history, when the device holds fewer than 50 lines of a longer one.
