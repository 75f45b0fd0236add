# `recover` failed on a ruling that it had just booked

- Kind: wrong answer
- State: fixed
- Test: `recover_killed.txtar`

## How it showed

A new test, which kills `recover` at one step after another, found it. Once a waiver was booked, the same command exited 2, and said that there was nothing of that name to waive.

## What caused it

Each round refuses a name that it does not use, so that a slip is seen. It knew nothing of earlier rounds.

## How it was fixed

A ruling of a draft that the folder shows as booked counts as used.

## What it cost

Nothing.
