# An interrupted inheritance hid how to finish it

- Kind: crash or hang
- State: fixed
- Test: `cli.TestScripts/heir_after_a_kill`

## How it showed

A model acting as a tester found it with the outside check's `registrars`. The second registrar's `account hand-over --heir` was killed once it had saved its closure. Each later run exited 2, and the account stayed frozen.

## What caused it

The saved order stops its twin, and that failure's hint says to run `resend`. The command replaced the hint with advice to close and thaw by hand, which the same saved order stops.

## How it was fixed

It says to run `resend`, and then the command again.

## What it cost

Nothing.
