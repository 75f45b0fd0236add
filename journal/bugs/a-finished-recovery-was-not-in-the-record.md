# A finished recovery was neither shown nor in the record

- Kind: wrong answer
- State: fixed
- Test: `web.TestAFinishedRecoveryIsShownAsFinishedAndIsWholeInTheRecord`

## How it showed

A model acting as a tester finished a recovery, and was still told "Recover it before you thaw it". The record lacked the second signature, the freeze and the thaw.

## What caused it

The record held only notes, and nothing said whether the freeze or the recovery came last.

## How it was fixed

From level 3 the ledger records each recovery, freeze, thaw and closure with its registrars, and the registry gives `latest`. The account's history would not serve: a second freeze leaves no line, and a frozen account can be paid without bound. Below level 3 the record is as it was, and the advice is conditional.

## What it cost

A small row for each act, from level 3.
