# An heir was told "inherited", and could not pay

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts/desk`

## How it showed

A model acting as a tester killed `account hand-over --heir` between the closure and the thaw, and ran it again. It exited 0, and left the account frozen.

## What caused it

It could not tell its own freeze from a later one.

## How it was fixed

It thaws if [the recovery is the later](a-finished-recovery-was-not-in-the-record.md). If the freeze is, or below level 3 may be, it exits 1 and says that the heir cannot pay.

## What it cost

A rerun that leaves the account frozen exits 1, not 0.
