# An open till was blind after a rollback

- Kind: wrong answer
- State: fixed
- Test: `web.TestAnOpenTillStartsAfreshOnceItsNewestLineIsGone`

## How it showed

A model acting as a tester found it. All five disks went back by two of a stall's lines. The till went on counting them, and missed a sale that was paid.

## What caused it

A rollback keeps the history's name, so the feed answers `not_found`. The pages started afresh only on `stale_cursor`.

## How it was fixed

They start afresh on either, and so does `history --follow`.

## What it cost

Nothing. A page that reconnected only after new lines had taken all the lost numbers was [another bug](a-page-kept-lines-whose-numbers-were-taken.md).
