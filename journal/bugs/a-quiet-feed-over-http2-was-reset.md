# A quiet feed over HTTP/2 was reset

- Kind: crash or hang
- State: fixed
- Test: `httpd.TestAFeedOfHTTP2HasNoDeadlineWhileItIsQuiet`

## How it showed

A tester, which was a model, opened a standby feed over HTTP/2. It was reset five seconds after its first piece.

## What caused it

Each piece's write deadline was left in force. Over HTTP/2 that is a timer, which resets the stream though nothing is being written.

## How it was fixed

The deadline is cleared after each piece, and set again for the last frame.

## What it cost

Nothing for HTTP/1.1, which phones speak.
