# The loop and the Handler judged heads differently

- Kind: wrong answer
- State: fixed
- Test: `httpd.TestAFaultyHeadIsRefusedByTheLoopAndTheHandlerAlike`, `httpd.TestTheLoopOffersOnlyOneWholePlainRequest`

## How it showed

A tester, which was a model, sent the same requests with and without `Connection: close`. `Host: a:x` got 200 and 400, a path with `..` got two answers, and `Transfer-Encoding: identity` was accepted.

## What caused it

The loop parsed the head as fasthttp's server does, but not the host and the target. And fasthttp drops that coding in silence.

## How it was fixed

The loop parses them with fasthttp's own parser, and leaves a path with dots to the Handler. Both go by `isFaulty` for what fasthttp lets pass.

## What it cost

The loop read a browser's head in 2.6 to 2.8 µs before and 2.6 to 3.7 after, with no allocation, in three alternate runs on a busy machine.
