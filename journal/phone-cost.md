# What a phone costs at the front

**The problem.** A payment by phone took 1.7 ms of the five nodes' processor time, and the aim was 1.0. In a profile of `steady --phones` the handshake was 23%,
requests 26%, feeds 6%, and accepting and closing 5%. Most of the rest was consensus. No one function stood out.

**The aim was missed.** With all that follows, and consensus's longer rests, a quiet 32-core machine gave 1.61, 2.20 and 1.63 ms at 4,000 a second. That was
`steady --phones --scale 0.5 --rate 4000 --for 20s --profile DIR`. In the second run the host withheld 296 core-seconds, and 210 payments went unanswered.
The old program was not run in turn with it. On another call, at full scale and with no profile, it took 1.72, 1.81 and 1.85.

| Share of the nodes' time in the two sound runs, % | | |
|---|---|---|
| Handshake | 39, 34 | Half is the key exchange, and a tenth the signature |
| Requests | 26, 28 | Includes the first screen, 4 to 5, and the pass, 3 to 4 |
| Feeds | 10, 11 | Mostly the kernel's writes of heartbeats |
| Accept, wait and close | 6, 7 | |

So the front is now four fifths of a payment. The handshake alone is over half of the millisecond, and nearly all of it is inside `crypto/tls`.

## What each change gained

The drill could not tell. On a busy machine, at 700 a second and in turn, it gave:

| ms for a payment | |
|---|---|
| Before | 3.32, 3.78, 3.64 |
| The node's changes, with the old wallet | 3.42, 3.80, 4.10 |
| And the wallet's scan and pass | 3.56, 3.75, 3.92 |

The noise is larger than any gain, and we suppose that at such rates Raft spends what is saved. So the figures below are from one profile before and one after, at 1,200 and 1,600 a second.
Their unit is the time that the same profile gave to X25519, which does not change: about 100 µs.

| Change | Before | After | |
|---|---|---|---|
| A scan from memory, without huma; requests and workers used again; lobbies ranked only when full | 2.1 | 1.3 | All that handles a request, but for the next two rows. These four were not timed apart, and what Raft saves is not counted |
| A first screen's account and summary from memory | 0.99 | 0.69 | It read the summary from Pebble five times. Its lines still come from the volume, and it still catches up |
| A pass that repeats | 0.72 | 0.59 | See below |
| RFC 6979 for the certificate's signature | 49, 38, 38 µs | 31, 30, 31 µs | By benchmark. 6,064 bytes became 3,912 |

**A scan says that it will take an old answer,** by `?recent=true`. To make that the route's only way would have changed a documented read, which payrolls use.
A denial still catches up, whether of the payee or of the payer's membership, and a node that no quorum has confirmed for a second answers none from memory.

**The layers stayed.** The hot routes no longer pass through huma, but do through the adaptor and the mux. In the first profile those were under 3% together, and
a second way in would have needed its own copy of the checks. Browsers and the drill's phones all get HTTP/1.1.

**Garbage hardly fell.** A phone leaves about 95 KB in the five nodes. About half is `crypto/tls`'s: a new HMAC for each label of the key schedule, 6 KB for the ML-KEM key, and buffers that grow by doubling.

## One signature check

| Option | |
|---|---|
| No pass with the scan | Names are for members only. A code that carried a right to its name would still need a pass with the order, for the balance |
| A ticket that a node gives, checked by HMAC | It needs a secret shared by five nodes, and a bearer token kept on the phone. Only a member who returns gains. Not built |
| **The same pass again** | Chosen. Ed25519 is deterministic, so a pass whose end moves in steps of five minutes is the same bytes on each page load, with nothing stored |

It gives one check only to a member who pays at the same node within those minutes. In the profile of a short drill it spared about one check in five. A browser that randomises its signatures gains nothing.

## What failed

| | |
|---|---|
| A faster key exchange | It is 84 to 93 µs for X25519 and 80 to 83 for ML-KEM, and CIRCL would about halve both. But `crypto/tls` of Go 1.26 has no hook, and `go install` takes no overlay. uTLS 1.8.2 calls the same standard code. Another fork, `go-extension/tls`, could not be fetched, and a newer Go was not tried |
| Building with a profile | 1.54, 1.62 and 1.70 ms, in turn with the three figures above. It also makes a first build compile everything again. The commit is "islandline: build with a profile of nodes under phones" |
| Slower heartbeats | Not built. Ten thousand tills make 2.5 writes for each payment, so this is the largest thing left that is ours. But a beat also delivers imports, and tells a till that it is offline |

## Proxies

HAProxy can [end TLS on further machines](../docs/reference.md#growing-a-region). A node takes its connections on a port of their own, from listed addresses, and each must name its client by the PROXY protocol.
It is one connection to the node for each of a client's, so every limit by host and by connection holds as it is. A newcomer still waits for a handshake's turn.

By the profile that should spare the nodes a third. **We have not shown it.** Five proxies of one thread each (HAProxy 2.6, OpenSSL 3.6) shared eleven busy cores with the nodes and the drill, at 500 or 1,200 phones a second:

| Nodes' ms for a payment, in the three runs that held | | | |
|---|---|---|---|
| Without proxies | 2.49 | 3.51 | 4.00 |
| With them | 1.93 | 3.60 | 3.50 |

In six other runs the drill was starved, and the median wait was up to four seconds. In one more that we watched, the nodes' queues stayed empty, while
the proxies waited for a core longer than they ran. A proxy computes every hedge's handshake, where a node sheds them, so one that falls behind is sent more. It needs cores to spare.
