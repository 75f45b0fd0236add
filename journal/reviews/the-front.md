# Review: the new front, on real nodes

The tester was a model that had written none of the loop, the door or the beat's routes. It read them, and then drove regions of five processes with throw-away clients.
The machine was very busy, so it judged answers and not speed.

## What was found

- [A hoarder had other hosts' hedges reset](../bugs/a-hoarder-had-others-hedges-reset.md): 174 of 254 such dials failed under three attacks, and none of 112 after the fix.
- [The loop read some requests differently](../bugs/the-loop-read-some-requests-differently.md).
- The outside check's `hostile` broke promise 33, with seed 3876389341. A purse had forwarded a refund after going home, as it must from level 4, and the judge did not know that rule.
  It does now, and the same record passes. A second model read that change. The judge does not yet demand the forwarding.

The tester fixed the first two, and nobody else has read those fixes. The door changed again afterwards, and only the attacks with the default handshake were repeated on e27dd94d.

## What held

| Promise | What was tried | Verdict |
|---|---|---|
| A route answers alike, however it is asked | 301 requests, with odd or repeated headers, escapes, HEAD, OPTIONS and chunks, to the old front and the new in one region. Each went whole, in two pieces and by `own_handshake`, and most half-closed and by HTTP/2 | Alike after the fixes, but for the errors below |
| No answer reaches another client | 24 members pipelined, cut requests anywhere, half-closed and hung up. Over 50,000 orders were compared with the histories | Held |
| A bad pass or signature gains nothing, and spoils no other | Forged, expired, revoked and neighbours' passes and damaged signatures, among those requests | Held |
| An order is applied once | A quarter were sent three times at once | Held |
| A feed has no gap or repeat | Over 200,000 lines, through reconnections. Readers also paused for 2 s and 25 s while 40,000 lines came | Held. The slowest were dropped |
| A feed ends when it must, and only then | Over 600 feeds whose keys were revoked; an expired pass, a freeze, a node cut off, and a killed leader | Held |
| A node that cannot be sure does not answer | That load while nodes were cut off, paused, stopped and killed; and `odd-node` | Held |
| Slow clients shut nobody out | A node with 2,048 files met silent sockets, half hellos, lying names, forgeries and clients that never read, while members paid from other addresses | Held after the fix |
| Nothing leaks | Counts before and after | Connections ended with their clients. Goroutines rose only by the two pools of 128, and after the attacks the heap came back to within 3 MB in three collections |
| No race | The load with faults, on a build with `-race` | None |

The load with faults, the attacks, `siege` and `drill flood --hostile --scale 0.02` each ran with the default handshake and with `own_handshake`, and kept every promise. `passes` ran with the default, and `odd-node` with the other.

## Left as it is

- `.`, `..` or `%2f` in place of an address gets `bad_address` from the loop, and a redirect or `not_found` from the Handler.
- A head with bare line feeds gets its 400 only once the client stops sending.
- A node that stops answers half a head with a plain 408, as the old front did.

## Not tried

Browsers, proxies, IPv6, imports in feeds, the poller of other systems, and a node at its full rate.
