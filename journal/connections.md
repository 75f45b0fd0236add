# What a connection costs

A phone connects, makes two or three requests some seconds apart, and never returns. At 4,000 a second a node holds some 9,000 connections, nearly all idle.
A review's profile gave HTTP/2 a third of a payment's 3.8 ms. Our [express path](express.md) served only the Go client's payments, and no page used it.

| Option | |
|---|---|
| `net/http` with HTTP/2 | Settings, header tables and several goroutines, for three requests |
| `net/http` with HTTP/1.1 | An idle connection keeps its buffers and a grown stack, and a handshake cannot wait for a turn. Not measured |
| Widen the express | More of our own parsing, facing strangers |
| **fasthttp, behind the same `http.Handler`** | Chosen. Every route, check and limit is the same for both protocols. A client that offers only HTTP/2 still gets `net/http` |

Between requests a connection seems to fasthttp to end, so that it gives back its buffers. It then waits on a new goroutine, whose stack is small, and holds about 13 KB.
Handshakes run on goroutines whose stacks have grown already. There are no session tickets, since they save no key exchange and work only at one node.

`steady --phones`, one run each on a busy machine:

| | Unpaid | p99, ms | Processor for a payment, ms |
|---|---|---|---|
| a1a3f09 | 38–48% | | 7–8 |
| This server, the [scheduler](scheduler.md), and [two requests for a scan](two-requests.md) | 0 | 234 | 2.2 |
| And [feeds from memory](live.md) | 0 | 33 | 1.4 |

## What is left

Of a node under phones, a third is the handshake: two X25519 multiplications 8%, ML-KEM 8%, the ECDSA signature 4%, and the rest key schedules and system calls.
`crypto/tls` lets us replace none of the key exchange, and we will not keep a TLS of our own. Two Ed25519 checks, of the pass and the order, are a tenth. Opening home
screens is 7%, and writing to feeds 6%. Nothing else is large.

## Surprises

- fasthttp reports a body that was cut short as a clean end. The server counts the bytes itself.
- Replacing the server silently weakened four tests, which had been written against `net/http`. [An independent check](changed-tests.md) found them.
- One host could starve a node with requests that took no turn. See [the stranger's review](review-stranger.md).
