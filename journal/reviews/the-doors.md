# Review: what a stranger or a member can do at a node's ports

An independent review, with hand-made frames on loopback, and Go's HTTP/2 server read beside ours.

## What was found

Each is fixed, and has a test that was seen to fail first.

- [Four more ways to hold memory by HTTP/2](../bugs/http2-found-four-more-ways-to-hold-memory.md). One undid the fix for uncounted streams altogether.
- [Idle sockets on the peer port](../bugs/idle-sockets-kept-peers-out.md).

Counting beneath Go's server rests on knowing all that it keeps. A fifth way is not ruled out, and a new release of Go could add one.

## What was only read

No fault was seen in these, and no new test attacks them: HTTP/1.1, the scheduler, feeds and their shares for purses, the siege of a payer,
the limit on names, final refusals of JSON, the alert for a silent peer, and a lagging node's batches. The same goes for the command line's
`behind`, a key with two accounts, the slow drive, and the lock in `sign`.

## The tests that were changed

| Test | Verdict |
|---|---|
| A misspelt field is `too_new` | As strict: it demands one code, and that the id stays free |
| The drill's clock | As strict: no comparison or tolerance changed. The cause is likely but unproved. It explains both the false order and a lag of 509 ms, but the step itself was never recorded |
| The outside check | As strict. Its older judges and scenarios differ only in imports, and in naming a replaced order by its digest. The promises are the same. The new scenarios were not read |

This review changed two more, for failures on a very busy machine:

- `api.TestAHostWithManyConnectionsCannotEvictAnotherHostsBusiest` took the reset of an answer that had waited its full minute for an eviction.
  A pause of 61 s gave the same error. It now counts the market's connections, and demands the answer too if the minute has not passed.
- Helpers in `node` and `courier` took one `busy` from `CatchUp` for a failure, though that is its answer on a node that is behind. They now wait.

## A second reading, of this review's own changes

- **There was a fifth way, and a sixth.** [Both are fixed](../bugs/http2-held-memory-after-its-handlers.md). A deadline that is set after a reset keeps nothing.
- An idle connection of HTTP/2 that has had the largest head and frame keeps about 90 KB, client's side included. Only the limit on connections bounds that.
- **Honest clients held.** Go's client made 90,000 requests in 40 s on one connection, 1,500 at once, with feeds and bodies of 8 MiB. Half were cancelled. It never lost the connection, and no other failed.
- The scanner kept its place in 200,000 random runs of frames, cut at random, and neither it nor the check of fields panicked.
- The peer port was only read. Five nodes on one host come nowhere near its 256 places, and a peer gives up its place once it is known.

| Test | Verdict |
|---|---|
| The market's connection | As strict about eviction: a second dial fails it, however long it took. Only an answer that has waited its minute is excused |
| `nodetest.CatchUp` | Sound. Its callers test budgets, sizes and cargo, keep every assertion, and fail if the node never catches up |

## A third reading, of `serveStream` and the peaks

Nothing was found, by reading or with the race detector. Go's server closes every stream when its connection ends or its handler panics, so the goroutines that wait
for that end too. An eviction closes only the socket and takes no lock of `frames`, so it cannot deadlock with the counting. A stream is counted a moment
longer than it lasts, which can only overstate a peak.
