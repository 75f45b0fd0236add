# A TLS handshake of our own, behind a setting

## The problem

Each payment from a phone begins with a full X25519MLKEM768 handshake. With `crypto/tls` that is the largest single cost at a node, and Go has no hook for a faster key exchange.

## The options

The first five rows are from a trial that a model made on throw-away code, on one core of an AMD EPYC machine.

| | Hello to reply, µs | Garbage | Why not |
|---|---|---|---|
| `crypto/tls` | 209 to 313 | 50 KB | **The default** |
| The same on Go 1.27.3 | No gain | The same | |
| The same, patched to use CIRCL | 113 to 123 | 48 KB | `go install` loses the patch, and a fork is 15,000 lines to merge at each release |
| OpenSSL 3.6.5, through cgo | 170 to 245 | | It needs a compiler, and a library that Debian 12 lacks |
| The trial's own handshake | 91 to 130 | 8 KB | It had its own HMAC, and put ML-KEM together from CIRCL's inner parts. It lacked alerts, key updates and ChaCha20 |
| [`tls13`](../internal/httpd/tls13/doc.go) | See below | 26 KB | **The setting `own_handshake`** |

`go test ./internal/httpd/tls13 -run '^$' -bench . -cpu 1 -count 3`, on a busy Intel Xeon, where both sign with Go's default nonces:

| | µs |
|---|---|
| `crypto/tls` | 470, 469, 493 |
| `tls13` | 255, 243, 245 |

In one run of the parts, X25519 took 78 µs against Go's 142, and ML-KEM 45 against 84.

## What failed

**On Intel the first version gained nothing:** 402, 410 and 404 µs, beside 412, 431 and 411 for `crypto/tls`. The trial's code took 659 against 417 there.
Half of the profile was SHA-256. CIRCL's ML-KEM uses AVX2 and never clears the registers' upper halves, and Go's SHA-256 mixes old and new encodings, each of which then pays for a change of state.
The trial ran only on AMD, which has no such cost. One `VZEROUPPER` after the key exchange cured it. The other vector code that a node runs (Ed25519, zstd, CRCs, AES-GCM, ChaCha20) was checked, and leaves the registers clean.

## The choice

A payment system does not put unaudited TLS before every stranger unasked, so the setting is off. With it on:

- Only the hello that browsers send is answered. All else goes to `crypto/tls` untouched, so there is one path to get right and no negotiation to downgrade.
- HMAC and ML-KEM come whole from libraries. That costs 18 KB of garbage more than the trial, and leaves no primitive of ours to audit.

## How it is checked

- RFC 8448's first trace, from the agreed secret to both closing alerts.
- Three fuzzers hold it to `crypto/tls`: no hello, extension or sequence of records is accepted here that is refused there.
- Go's client, with both ciphers. Chromium and Firefox pay each other through it. curl 8.23 uses it, and Debian 12's curl falls back. Safari was not tried.

## What a review found

A model that wrote none of it read every line against RFC 8446, the X25519MLKEM768 draft and Go 1.26's `crypto/tls`, and ran each fuzzer for a minute. That is no audit.
It found no data taken before the client's Finished, no repeated nonce, no shared buffer, no panic and no work without a limit. It found two faults, both fixed:

- **A server with no AES instructions still chose AES** if the client preferred it. Go's AES is then slow and looks up tables by the key, so `crypto/tls` takes ChaCha20 there. The fuzzers left the choice of a suite free. `TestGosOwnClientAgreesOnChaCha20` shows it.
- **Answers could follow a client's fatal alert,** which RFC 8446 forbids. `TestNothingFollowsTheClientsAlert` shows it.

As in `crypto/tls`, keys that are done with stay in memory until it is used again. Only the X25519 key and the agreed secret are wiped, and not the libraries' copies.
