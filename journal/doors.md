# What a caller or a peer can make a node hold

A review attacked running nodes with valid keys. One byte in a link's answer, a kind of stream that does not exist, killed
each leader that called. 100 KB of requests whose answers were never read took a node to 6 GiB. Four accounts held every
feed. A dismissed operator fetched a backup from a node that was catching up.

## Why the earlier checks missed it

Every test of the links had an honest courier at both ends. The fuzzer did reach the parser of answers, but it asked only
whether the bytes came back the same, and never gave the result to a session. The API's limits counted requests and keys.
A request can hold a megabyte, and a member can make keys. Its tests were slow to send, but never slow to read.

## Links

A message's kind, its size and each of its constants are now checked as it is read. Going through the rest as a hostile peer found more:

- A hello could name one destination 4,096 times, and have its intervals listed as often.
- 256 answers, which may be large, could queue at either end. An honest caller has one hello out, so a second now ends the call.
- Each new call booked a turn at the signing limit that all links share, and a peer that called us was called back at once.
  By hanging up, it could push every other link's checkpoints ever further off. The booking now belongs to the peer.
- 128 idle sockets kept every peer from calling.
- A peer that offered ever higher false numbers did keep a third region's statements out. A higher offer no longer prolongs a claim.

Statements were already held to the charter's regions, but not in number. Each author now has a rate limit. Making a
statement wait would have been simpler than turning it away, but an honest region may be the one that brings it, with its own
cargo behind. For the same reason we took out a limit on worthless frames that we had just written: junk given to a relay would
have slowed that relay's own link. So a parcel that opens with no key still costs four calls to the other nodes, one parcel at a time.

A relay bounds what it remembers by believing each statement in place of all before it. That also wiped out receipts which were newer
than the statement, so the relay took delivered cargo again and held it until the next window. A relay test failed on it once under
load, and then 14 times of 14 on one core with the race detector. Receipts now outlive one statement, and the same runs passed 25 times of 25.

The adversary in `internal/courier` holds one region's keys. It makes a sound message of each kind, and pushes up to two fields,
found by reflection, to their edges. Its first version halted its own streams within two seconds, after which the victims read
nothing more of them, so it now leaves statements and outcomes until its hundredth frame. Its values are seeded, and its timing is not.

## The API

We wanted no new mechanism. The lobby, which dropped whoever had been still
for longest, now drops from the caller who holds most, and serves for unsent bytes, feeds and the links' callers too. A fixed limit for
each account would only have raised the number of accounts that it takes, from four to a few dozen. With fair shares it takes 2,048.

Two things about HTTP/2 came from reading its source. Resetting a stream takes a write, so it frees nothing if the client has stopped
reading its socket; eviction closes the connection. And a small answer waits for its client after the handler has returned, where
nothing counted it; the handler now flushes it. That costs one more frame for each request over HTTP/2, which we have not measured.

A frozen account keeps two feeds, and not none, since its holder's wallet shows the freeze and the thaw by one.

## Rights

An officer is judged again once the node has caught up, and by the state that the answer came from. Routes about the node itself,
such as `vouch`, are needed when there is no quorum, so they can only go by the node's own charter.

A revoked key must still get the answers to its own orders, but could sign a copy of a later one and read the balance on its
receipt. It now gets the receipt without the balance. And admission did look at the balance before the signature: once a key was past its
share of refusals, a forgery was "busy" if the balance fell short and "bad signature" if not. Such a key's orders are now verified first.
