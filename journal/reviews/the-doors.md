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
