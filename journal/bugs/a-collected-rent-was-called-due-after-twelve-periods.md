# A collected rent was called due after twelve periods

- Kind: wrong answer
- State: fixed
- Test: `collection.TestAPeriodThatItsMandateHasForgottenIsNotCalledDue`

## How it showed

A tester, which was a model, collected a weekly rent for 13 weeks, and previewed the first week's file again. The row was "due".

## What caused it

A mandate keeps twelve collections, and the end of the latest that it has dropped. The ledger heeded that, and the API did not give it out.

## How it was fixed

A mandate has the field `forgotten`, and a row of such a period has the state `forgotten`, in the command and the pages. It counts neither as due nor as collected.

## What it cost

Nothing.
