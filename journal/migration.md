# Migrating the first two releases

Stored data must open in every later release, and e1dfa224 refused what 59ff19d and e59a708 had stored. Their logs, rows, slices and charters all differ from today's, some under one version number.

## Four routes

The first three were sized or tried in a prototype against e1dfa224, on each old release's demo.

| Route | New lines | Why not |
|---|---|---|
| Replay the old orders under today's rules | Over 4,000 | Only 3 of 185 receipts came out the same, and all 16 slices were refused |
| Convert the rows | 4,000 to 6,000 | Signed slices cannot be converted, so three stream formats would stay in the ledger and the audit for ever |
| Export by a small new reader | About 4,000 | The newest payments are only in the log, which needs the old rules. One copied store held entry 27 when its region was at 223 |
| **Export by the old release itself** | About 2,100 as built | Each exporter is its own commit with a few files laid over it |

The prototype moved the money exactly. It failed the deep audit with 45 and 48 findings, and a refund of an old import stopped four nodes.

## Choices within that route

**A new founding charter, and not an amendment.** The prototype raised each generation by amendment. That means a theft or a lost history, puts every purse in doubt, and needs a charter of version 1 to be signed
again anyway. A founding charter under the same network id needs no new kind of amendment, and has room for the openings' hashes. Its price is that each command line must drop its pinned fingerprint.

**Export stopped nodes, and not a backup.** Neither old release can be made read-only, so a payment could follow the backup. The exporter retires its node instead, and `prepare` demands three in each region.
That leaves no majority, and Raft's own rule says which of the three holds every acknowledged payment.

**Send pending exports again.** Left to the stranding rule, one payment of the prototype's was both credited and refunded, since that rule answers from archived slices. Crediting them inside the migration would
have needed a second copy of the rules for caps, deadlines and purses. Top-ups are returned instead, since the holder asks again by itself and their terms need no carrying.

**Purses keep their money.** Sending every purse home would have been less code, but a traveller would wait for a boat to spend again. Each is given an anchor from its member's present keys, at both ends.
Its keys rank just above the loads that are sent again, since a load tells of a thaw.

**Orders that no longer parse are kept by position,** in a table, and the audit puts them back to check the history's hash. A fixed list of changed kinds would have missed any check that has become stricter,
and found that out only after the trustees had signed.

## A wrong guess

We first gave the new generation its own name in history, as a restart has. Every saved cursor was then refused as stale, though no line had changed. The name now changes only with the first real restart.

## What a migration costs

A region of 20,000 accounts and 2.4 million lines and orders had a store and log of 303 MiB, and a history file of 313 MiB.
On four busy cores, by `time`, each node took 14 to 18 s and 600 MiB of memory to export, and 20 s and 250 MiB to import.
