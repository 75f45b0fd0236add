# Review: budgets, revoked keys, relays and statements

An independent review, first as a busy and honest cooperative, and then as a hostile member or region.

## What was found

Each is fixed, and has a test that was seen to fail first.

- A retry under a [revoked key](../bugs/a-revoked-key-writes-to-the-log-for-nothing.md) was told `busy` by a node that lacked its receipt's volume. The fix had caused that.
- A relay's answer, [now listed by key](../bugs/one-key-keeps-true-cargo-off-a-relay.md), could leave out the caller's own cargo. The fix had made an old weakness worse.
- [A relay handed its new leader exports before their cancels](../bugs/an-export-passed-its-cancel-at-a-relays-new-leader.md). That is older than the fix.
- [Junk that a relay left on a drive](../bugs/junk-from-a-relay-kept-cargo-off-a-drive.md) kept the source's cargo off it.

Attempts at [the crowd of accounts](../bugs/a-crowd-of-accounts-fills-a-disk.md) and [statements on drives](../bugs/a-drive-gives-away-a-lone-amount.md) did more harm than good, and are told there.
No new attempt was made at the leader's own key.

## What held

- The demo's tour, with its audit, ran to its end.
- A relayed export does not pass a cancel that another node sealed: the destination holds it back. By reading, a second relay would not, if the source's eighth for control is full there.
- By reading: a lapsed key's order is rejected only after a catch-up, and from a view that holds every earlier receipt. Rights that come back later are no different by way of the log.
- By reading: the console's audit shows an officer's pass, one registrar cannot use up the id of a drafted raise, and queues by caller refuse nothing.

Once half of the free room is gone, what a firm already owes is refilled 64 to 512 times more slowly. So one that has just written 400 MB waits from three days to three weeks,
unless it is given room or a raise. That follows from the constants, and was not run.

## The tests that were changed

| Test | Verdict |
|---|---|
| The disks, on a fake clock | Stricter in the limit, the days and the writers. They write every half hour and not every minute, but take all that has refilled |
| Saved budgets, `SetRoom`, two registrars, `Times: 1`, held parcels' names and spans, the answer's bytes | As strict |
| The traveller, the forger, the revoked key | Stricter: two days, copies as well as forgeries, and the log's own bytes at every node |
| Purses that share a budget | The story rightly changed. A heavy purse and a payroll must still wait, and a light one gets one payment at a time |
| A caller sends no exports while their control rests | Weaker for a relay, since it covers only one key. `courier.TestARelayedExportDoesNotPassACancelThatAnotherNodeSealed` now covers two |
| A stranger's audit, an operator's notices | The story rightly changed. The stranger is refused, and a trustee's key meets every earlier demand |
