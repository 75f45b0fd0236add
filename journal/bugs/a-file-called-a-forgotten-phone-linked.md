# A file called a phone linked after a restore had forgotten it

- Kind: wrong answer
- State: fixed
- Test: `ussd.TestAFileThatIsRunAgainAsksWhetherEachAccountStillHasItsPhonesKey`

## How it showed

A tester, which was a model, ran `ussd link --file` again after a restore from before a phone's claim. It said "linked", though the account was unclaimed. It said the same of a key that had been revoked.

## What caused it

The command asked the ledger only about phones whose own files named no account.

## How it was fixed

It asks about every phone.

## What it cost

A second run reads one account for each linked phone, 32 at a time, and so needs its region.
