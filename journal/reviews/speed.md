# Review: the speed work

By a tester who wrote none of it. The two fixes are the tester's own, and nobody else has read them.

## Found

- [A node that had been suspended answered scans as if it were current.](../bugs/a-suspended-node-answered-scans-from-memory.md)
- [One traveller's keys and limits held up every payment.](../bugs/a-travellers-changes-held-up-every-payment.md)

## Read, and found sound

| Change | What was looked for |
|---|---|
| Scans and first screens from memory | A denial always catches up. A disputed node is never current. A first screen is still a linearizable read |
| Remembered and jointly checked passes | Only the signature is remembered: time and rights are judged at each use. One forgery spoils no other's pass, and a batch accepts just what a lone check does |
| The payee's route without huma, and reused requests | The same checks of generation and pass. Nothing on a node reads a header that is dropped, and no feed keeps its request |
| The beat | A heartbeat's reply is only delayed, so reads stay linearizable. A quiet round sets no beat. No order is left in the queue without a wake-up |
| The door and the pacer | No turn is held while a read can wait. Imports never stop |
| Columns, the row cache, shared cursors and the tables of ids | The cache would make replicas differ if a row could be empty. A trap for that caught none in the cost test, which gives every kind of order and record |
| Proxies | Nothing is read from an address that is not listed, and limits go by the client that is named |
| The wallet's hedges and the till's standbys | Each copy that is hung up on leaves its order in doubt. A skip by one feed hides no sale from another |

`drill flood --old --scale 0.03` upgraded a region from the previous release in mid-flood, with two slices to an entry. `drill upgrade --old` ran at the same scale. No replica differed in either.

## Tests and drills that changed

| Change | Verdict |
|---|---|
| The cost test's limit at level 2, from 117,888 to 199,808 | A fair cost, since a deed is bounded. But **it was not the worst case,** which is 420 KB. A new attack fills the deeds, and its limit follows from their format |
| The search's allowance for a load spent twice | Sound. Money must still add up exactly |
| Its allowance for a waived refund | **Too loose:** the trader could gain whatever the treasury lost. That is now bounded by what he refunded |
| Copies in flight when every node is silent | **Looser,** by design: four, where it was three. It now tests an ordinary read, so no test bounds a scan's copies over its 30 seconds |
| The drill's phone | It knows only what the wallet stores. A scan now waits 30 seconds, where it waited about 8, so `unanswered` cannot be compared with the previous release's |
| Two tests of strangers' passes, which had been left failing | A pass that cannot be parsed is now refused with no turn at a core. They send a well-formed forgery, and assert the same |
| The lobby's ranking, hedges at the door and the leader's rest | As strict, by their authors' lists |

## Not settled

- A pass repeats only if the browser's Ed25519 is deterministic, as the drill's is. Safari's is said not to be, and was not tried. Its pages would each cost a check.
- Handshakes count as members' waits, so strangers who crowd the leader can slow imports to the trickle of ten entries a second. That was not measured.
