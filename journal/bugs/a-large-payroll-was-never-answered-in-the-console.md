# A large payroll was never answered in the console

- Kind: crash or hang
- State: fixed
- Test: `api.TestAPayrollsPlanMayBeLongerThanAHostMayLeaveUnread`

## How it showed

A tester, which was a model, previewed a dividend of 280,000 rows. Each node planned it, and dropped the connection in the middle of the answer.

## What caused it

The plan was written in one piece, which counted against the 32 MiB that a host may leave unread.

## How it was fixed

It goes in pieces, as a roll's does. So does a collection's.

## What it cost

Nothing.
