# A restore gave a treasurer a second daily limit

- Kind: lost data
- State: fixed
- Test: `audit.TestATreasurysForgottenPaymentCountsAgainstItsLimitOnceItIsCorrected`

## How it showed

A model acting as a tester found it. One officer sent 1,000 abroad under a limit of 1,000, and a restore forgot it. After its correction he sent 1,000 more.

## What caused it

[An earlier fix](a-restore-gave-a-second-daily-limit.md) counted corrections only against members' limits.

## How it was fixed

From level 3, a correction of the treasury's own export counts against the charter's limit. The deep audit counts it too.

## What it cost

An export does not say who signed it. So one that two officers approved counts too, and for a day even small payments may need two.
