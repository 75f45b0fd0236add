# Review: amendments, caps, sales and connections

An independent review, as a fraud examiner, of what the [threat model](../../docs/security.md) says of these.

## Found, and fixed

- [One new key in a restart](../bugs/one-new-key-made-true-payments-forgeries.md) had true payments taken back from their payees as forgeries.
- [A cap was filled a second time](../bugs/a-cap-was-filled-again-after-a-restore.md) after a restore or a fork.
- [A replaced authority came back](../bugs/a-replaced-authority-returned.md), if it was written differently.
- [`verify` did not warn of a rival amendment](../bugs/verify-passed-a-rival-after-a-mend.md) after a mend.

## Held, in trials that were not kept

- A region that joins in generation 1, 429, 430 or 65,535, beside one that has been restarted, is paid and stops no ledger.
- No request hidden in a body reached the handler, in 1,008 mixes of method, target, length, chunks, `Expect`, `Upgrade` and too many fields.
- After those and 1,500 connections of random HTTP/2 frames, with resets, shut windows and handlers that panic, every lobby was empty again.

## Held, by reading alone

- A quorum counts distinct keys in office. Keys cannot be swapped between nodes or jobs to pass for new, and signatures name nodes by id, so their order means nothing.
- A cap's row in `capSetTable` is written only for a cap that is accepted, under the number by which the audit reads it. A statement can only tighten a cap, and none under void keys does.
- A sale is noted only by a payment in full, only for a payment, and is judged again when it has waited under a cap. The wallet's ids cannot be borrowed by another code.
- `lobby.Ration` is renewed only by a read above TLS, and TLS gives out no data in the middle of a handshake's message, so none can be gathered across renewals.

## Doubts, for which no test was written

A [later review](caps-and-cures.md) proved all three.

- A charter's hash leaves out the keys of past epochs and the last mend. So former trustees could write another route to the same hash, and a backup that held it would not be called a rival. They would have to supply that backup too.
- Refunds are summed by an import's index without its mark. If corrections took back one history's payment and credited another's, with one index and one payee, the second's sale would count as unpaid.
- `sign` does not check that a new authority is a certificate. One that is not would keep the command line from every node.
