# Feeds ended without close_notify

- Kind: wrong answer
- State: fixed
- Test: `httpd.TestAFeedThatEndsInGoodOrderSendsCloseNotify`

## How it showed

A tester, which was a model, let a feed's pass expire. The socket was closed with no close_notify, so a client of HTTP/1.0 could not tell the end from a cut.

## What caused it

Only the connections that the Handler had answered whole were closed through TLS.

## How it was fixed

Every answer of HTTP/1 that is its connection's last is followed by close_notify. An idle connection, and one of HTTP/2, still close without it: their answers all have their own ends, and it would cost a write for every phone.

## What it cost

One more write when the node ends a feed.
