# A budget for what one account writes

> **Since this was written:** the count [outlasts a restart and a snapshot](bugs/a-restarted-node-forgot-budgets.md).

## The problem

Orders cost no money and are kept for ever. A review showed four faults, all from rationing the wrong thing.

- Only refusals were rationed. One member added 38 MB a second to every disk with accepted orders, which is 256 GB in two hours.
- The ration was 128 KiB, refilled at 16 bytes a second. Five refused payrolls locked an employer out of covered payments for up to an hour.
- Orders with several signatures shared one ration for each office. So one registrar, with a throwaway second signature, held up every recovery.
- A link sent all control records before any export, and a standing allowance is a free control record. An export took 39 s and not 0.2.

[Overload](overload.md) had judged a ration of accepted orders useless, since any that lets a firm through lets gigabytes through. That
is true, and the wrong test. Gigabytes a day are harmless if an alarm names the account at once and the disk lasts for weeks.

**Why the checks missed it.** Each test of the ration had an attacker who was refused. None had one who was accepted, none had an honest payer
with large orders, and none had an officer as the attacker. The link's tests queued two control records, never thousands.

## Where the budget lives

| | For | Against |
|---|---|---|
| In the ledger | Exact, the same everywhere, and it survives restarts | A write for each payment. An order over budget would already be in the log of five disks, and an order is only "busy" if it never got there |
| In each node's admission, as before | Cheap | A node sees a fifth of the orders, so there are five budgets, and `status` differs by node |
| **Counted by every replica as it applies, enforced at admission** | One budget, with nothing written. Apply knows whether an order was accepted, refused or a replay, and what it wrote. Refill goes by the log's elapsed time | A restart or a snapshot forgets a node's count |

We took the third. A member cannot restart a node, so forgetting costs about one share for each restart. Only the raise, which must last, is in the
ledger. The simulation runs the counting, as part of the replica, but not the turning away. `internal/budget` knows nothing of queues.

## The numbers

A share is 512 MiB and refills in 90 minutes. The ledger counts what an order writes, erring high: a local payment with the longest memo
counts 675 bytes, such an export 1,319, and a refusal 331. So 300,000 of the dearest are three quarters of a share. A test plays the worst
account for a week, with sixteen keys that it replaces whenever it may, and gets 137 GB through.

On the real store, the count was 1.3 times the growth of the disk for exports, 1.6 times for payrolls and 2.8 times for standing allowances.

A payment touches one number in a slice, until its account has written a megabyte. The meter's own `BenchmarkPayment` takes 45 to 79 ns. These were measured
before and after on a busy shared machine, with other changes between the two, and their ranges overlap:

| | Before | After |
|---|---|---|
| The ledger's `BenchmarkPayment`, median and range of six | 743 ns (608 to 937) | 818 ns (691 to 918) |
| The store's `BenchmarkAged` at a million payments, third quarter, three runs | 3.0, 4.5 and 3.7 µs | 3.0, 3.9 and 2.8 µs |

At 110,000 payments a second on two cores, each has 18 µs.

## What needed care

- **Fresh keys.** Shares by key stop a thief from starving the owner, but a new key would bring new shares. So adding a key waits on the whole account's debt.
- **Covered payments** pass a spent share of refusals. A payer can make covered payments race each other and be refused, so refusals
  beyond twice their share are charged to the other one.
- **The balance must not answer a forger.** The first version decided "covered" before checking the signature, and so told anyone whether a
  balance covered an amount. A key with a spent share now has its signatures checked first.
- **A cancel that would take effect always passes,** but so would 512 copies of it under different ids, all but one in vain. They get in one at a time.
- **The daily tally of writers stays.** An account that writes just under the rate of refill never owes anything, and only the tally shows it.

## Officers' ids

All officers' orders are the treasury's, so a registrar who saw a trustees' draft could use its id first. We thought of ids that are
a hash of their order, but that protects only those who choose such ids, and an enrolment cannot. Instead two orders of the treasury may share an id
if the second has an officer who has not used it. The store already chained receipts whose ids hash alike, so nothing on disk changed. The price is that two
treasurers who give different orders under one id now get both carried out. If only the deadline differs, the second is still turned away.

## The link

After each parcel of control, exports may send as many bytes. If they simply stopped at the first one with a cancel in the queue, one cancelled export
would block the rest again. So they pass over it: the cancel alone is enough to refuse it. The first version sent the same
export at every turn, because short gaps in what has been sent are bridged. The new test found that.

## What is left

The budget is per account, so a hundred accounts can write a hundred times as much; near a full disk all budgets shrink to a sixty-fourth. Exports are sent in order,
so one member's own exports still delay later ones, by as much as a budget holds. A relay cannot read cancels, and keeps control first within each pair.
