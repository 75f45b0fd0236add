# The demo's wallet lost its purses at the second visit

- Kind: crash or hang
- State: fixed
- Test: `web.TestTheDemosLinksWorkAtOnceAndItsControlsTellTheStory`

## How it showed

A tester of the clients opened the demo's wallet twice. The second time it could reach no other island. A real network was not affected.

## What caused it

The demo lets its pages reach the other desks by changing a header. Since [an earlier fix](false-headers-stayed-in-the-cache.md), the worker serves pages under headers that are written in its own text.

## How it was fixed

The demo changes those too.

## What it cost

Nothing.
