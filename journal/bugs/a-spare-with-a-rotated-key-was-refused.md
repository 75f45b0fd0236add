# A spare whose key had been rotated was refused

- Kind: crash or hang
- State: fixed
- Test: `node.TestAnIdleSpareAnswersWithTheKeyThatTheCharterNowNames`

## How it showed

A tester, which was a model, rotated an idle spare's TLS key by the manual. Every `swap` onto it then failed, until it was restarted once more.

## What caused it

[The fix that calls a spare first](a-swap-was-spent-on-a-spare-that-could-not-serve.md) had it choose its key once, as it started.

## How it was fixed

It chooses at each handshake, by the newest charter that it has.

## What it cost

Nothing.
