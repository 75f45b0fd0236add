# An answer to HEAD had content

- Kind: wrong answer
- State: fixed
- Test: `httpd.TestAStreamThatIsAskedForByHEADEndsWithItsHead`

## How it showed

A tester, which was a model, asked for a feed and for a backup by HEAD, and was sent both.

## What caused it

A stream is written past fasthttp, which leaves out the content of other answers.

## How it was fixed

A stream that was asked for by HEAD sends its head, and fails the write, so that no more is made.

## What it cost

Nothing.
