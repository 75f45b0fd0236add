# Review: orders that name no era, and clocks that are set in steps

An independent review, as an operator with bad clocks and a member with an old signed order.

## What was found

- **The storm had been helped past a fault of the product.** Its operator was made to run `confirm-time`.
  [The cause](../bugs/the-time-stayed-ahead-of-clocks-that-were-set-in-steps.md) was in the clock's rule. That is fixed, and the help is gone.
  With steps of 3, 6 and 15 minutes forced on every clock the storm had failed, and now passed three times in three.
- **The node's tests crashed**, every time. The check of eras read the time for every order, and the tests of heavy batches have a node with no clock. It is now read only for an order with a deadline.
- **The API's guide said that an order which names an era yet to come never revives.** It is good in that era, if the era comes: it has the same bytes as one that is signed then.
  Its test names the era after the next. The shipped clients name only an era that a node told them, or that `--era` gave. The guide now says what happens.
- **`make mutants` could not pass.** The bugs that the simulation catches were hunted on seeds of up to four digits. Only seeds of five have tills, so the run with no bug failed for want of a sale. The hunt now includes those.

## What held

- **No way was found to revive an order with no era, or with the era of its signing.** This was by reading: several steps back, a confirmed time, a node that has just started or fetched a copy, and a node that lags.
  A node that knows nothing of a set-back passes the order to the log, and each entry carries what was taken back.
- **Signing again cannot pay twice.** The era is no part of what makes two orders the same, and a receipt is looked for before the era is.
- **The wallet pays in a browser after a false future of 400 days.** With the era taken out of its orders, that test fails. A cancellation is dated 1970, so it needs no era.
  The command line asks for the era with every deadline, and a draft can be given one.
- `forger-probes-balance`, `time-goes-to-1970` and `time-never-comes-back` are caught.

## Changed tests

| Change | Verdict |
|---|---|
| The storm's operator confirms the time | **Weaker.** Undone |
| The API's test of a jump names the era | As strict: the same answers are demanded. An order with no era has a test of its own |
| The ledger's test lost its mark; `SetEra` has a second argument; `clocks.txtar`; the stamp's round trip | As strict, or stricter |
| In the simulation an answer may change after `era_needed` | Sound. That answer leaves the id free, and the witness now judges every expiry and every such answer |
| The drills excuse an early expiry | Sound. It takes both a fault of that region's clocks and a later era, and a test tries all four cases. `EraEnded` is no field of an answer |
| A homecoming is called off less often; the ordeals | Stricter, by reading |

## What is left

Clocks that gain over five minutes slowly need `confirm-time`, as the runbook says. A false future that only a cut-off node told is not remembered, and a restore forgets the set-backs since its backup.
