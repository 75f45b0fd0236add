# `archive verify` called copies damaged that it could not read

- Kind: wrong answer
- State: fixed
- Test: `archive.TestVerifyCallsNoCopyDamagedThatItCouldNotRead`

## How it showed

A tester, which was a model, copied a drive's files as root and checked them as the node's user. Every volume was "damaged", and the hint was to replace the drive.

## What caused it

Any error was taken for damage, and dropped.

## How it was fixed

A copy is damaged only if it was read and is wrong. The others are listed with their cause, and the hint is to keep the drive.

## What it cost

Nothing.
