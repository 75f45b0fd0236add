# An audit without an operator's key said that everything was settled, from an old statement

- Kind: wrong answer
- State: fixed
- Test: `cli.audit_by_a_stranger.txtar`

## How it showed

A region that was cut off sent 30.00 abroad. An auditor who held only the charter then ran `audit --settled`, was told that
everything was settled, and got exit 0.

## What caused it

A region that answered was taken to have answered with a current statement. But only its operator can have it make one. By itself
it makes one every second at best, and behind a thin link every quarter of an hour.

## How it was fixed

With its notices, and in the same read, a region says whether its books have changed since its own statement. If they have, and no
fresh one could be had, the audit says that it has not seen what that region may have sent, and is not settled.

## What it cost

A field, `behind`, in `GET /v1/notices` and in `audit --json`. A stranger's `audit --settled --wait` waits for the next statement.
