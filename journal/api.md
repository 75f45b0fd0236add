# The API and its client

> **Since this was written:** there are [four answers](answers.md), so that a refusal is always final.
> At a limit, a node drops [from the caller who holds most](doors.md).

Every figure here is from one 32-core virtual machine that other work was using. They rank options; they are not
the project's published speeds.

## HTTP/1.1 or HTTP/2

A payment travels in its own request, so the cost of a request bounds the peak. Before writing the client we timed
a bare `net/http` server on 2 cores, with TLS, a 330-byte JSON body and a 2 ms pause standing in for consensus.
One 2 s run each, on a quiet machine; CPU time for each request:

| Client | In flight | Requests/s | Client | Server |
|---|---|---|---|---|
| HTTP/1.1, `http.Transport` | 64 / 400 | 12,100 / 37,100 | 70 / 67 µs | 55 / 52 µs |
| HTTP/2, one connection | 64 / 400 | 12,200 / 19,300 | 124 / 91 µs | 86 / 66 µs |
| HTTP/1.1, written straight to the socket | 64 / 400 | 12,200 / 36,400 | 44 / 47 µs | 57 / 55 µs |

We had guessed 20 µs for the server. HTTP/1.1 is cheaper, but needs a connection for each request in flight, so
market day would be 10,000 handshakes at the worst moment. The client therefore uses both: an idle HTTP/1.1
connection if it has one, and otherwise HTTP/2, while more are dialled behind it. No request waits for a second
handshake.

`drill market` at full size, one run of each, with the machine's load average near 40. Every promise was kept. The
other two clients are edits to `client/wires.go` and were never committed: `maxWarm = 0` gives HTTP/2 alone, and
also taking HTTP/2 and the connection limit off the shared transport gives HTTP/1.1 alone.

| Client | Slowest burst | p99 | A node's memory |
|---|---|---|---|
| Both | 1.16 s | 886 ms | 716 MiB |
| HTTP/1.1 alone | 2.76 s | 2,399 ms | 1,007 MiB |
| HTTP/2 alone | 1.40 s | 1,142 ms | 690 MiB |

That rules out HTTP/1.1 alone. It does not separate the other two, and nor did `drill peak --rate 30000 --for 8s`
in the same hour: both failed to hold, at 9,072/s with both and 16,542/s with HTTP/2 alone, with the load generator
2 to 5 s late and the nodes using under one core each. In the first, a quarter of the generator's time went to the
garbage collector and a seventh to growing stacks. An earlier run with both reached 29,745/s at a p99 of 355 ms.
So the case for keeping both rests on the first table, and should be measured again on a quiet machine.

The first version dialled one connection at a time. In a profile at 30,000/s about two fifths of the handlers' time was
still under HTTP/2, so it now dials four at a time, and resumes sessions.

Writing straight to the socket saves the client a third and the node nothing, and cannot tell that an idle
connection has died until it has risked an order on it. We kept the library. On the node's side, `fasthttp` was
measured later, and [lost](express.md).

## Parsing a payment

huma parses a body twice, so the three routes that take orders are plain handlers, described in the OpenAPI
document from the same Go types. `encoding/json` was then 5% of a node at 30,000/s. Its second version takes 1.3 µs
and one allocation for a payment, against 4.8–6.2 µs and ten, and also refuses a field given twice. Only this route uses it.

## When to try another node

A second attempt after a fixed delay doubles the load just when a region is slow. The client instead asks whether
the *node* has answered anybody in the last 150 ms. A loaded node keeps answering and is left alone. A paused one
is overtaken, then avoided until it passes `/readyz`, so no payment serves as a probe. In an election all go quiet
together, and requests stay put, since each node proposes again by itself. A node that only stalls now and then is
[given fewer orders](pacing.md#whom-to-wait-for). On a full network that was not enough, and [repeats are limited too](repeats.md).

A refusal is not always final. If one attempt went unanswered and the next finds the key revoked, the first may
have been applied; the client reports unknown. The first batch client kept resending such an order until its
deadline, which showed only as a passing test that took 30 s.

## Passes

Signing each read would cost the node a signature a read and needs a clock or a nonce against replay. A session
would be state to replicate. A pass is signed once, cached by its text, and has an end but no start. A node that
finds one expired gives its own time, so neither clock has to be right. Whether the key may read is judged in the
very view that is read, which makes revocation immediate, in a feed too. The price is that a pass is a bearer token.

## Slow clients

Refusing connections past a limit lets idle sockets lock members out. Connections, requests and half-received
bodies each have a bound, and past it the stillest is dropped. Reads queue apart from orders, and compute on half of
the cores at most. Nothing here stops a flood of well-formed requests from using the node's HTTP time.

## Known limits

- A backup shows an operator every history, as the disk does. The deep audit reads a backup, so a narrower dump was dropped.
