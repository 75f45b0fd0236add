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
ledger. The simulation runs the counting, as part of the replica, but not the turning away. `internal/limit/budget` knows nothing of queues.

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

## The rules in full

These are the rules of version 0.2.0. [The manual](../docs/operate.md#budgets) has the sizes, and what an operator does about the alarm.

**Accounts.** Each key has two *shares*, one for accepted orders and one for refused ones, so refusals hold up no payment that would be accepted.
A frozen account's payments are refused, which uses up its second share. In a treasury each officer has a budget apart. `islandline_over_budget_total` counts the orders that are turned away.

**Purses.** A purse's order that sends anything to another region counts once for every region but its home, so all of a member's purses together can send one budget's worth.
Among 40 regions that is still over 10,000 such payments at once. The budget that all of one region's purses share holds over twelve million payments.
A reserve of the same size takes single payments from purses that have lately written under 64 KiB, so a few heavy writers do not stop the other travellers.
Local members and other regions' travellers never wait for that budget. The cure for stolen keys begins a new one.

**Budgets follow the free room.**

| While | Then |
|---|---|
| Three disks have less than 1.5 floors free | Every account's budget is a sixty-fourth of its size. Each other region's is 16 MiB, refilled at 1 KiB a second |
| Accounts together have written more in about 30 days than three disks have left above the floor | Every account's budget is a sixty-fourth of its size, and as little as a 512th if the room goes on falling. An account's first megabyte in 90 minutes is not counted |
| Another region has written more than that room in about 30 days | Its budget is 16 MiB, refilled at 1 KiB a second |
| From level 2, all that accounts have lately written is more than that room | They also share the rate at which it would last a week, or 16 MiB in 90 minutes if that is more |

Under the last rule, whoever writes less than an equal part never waits, nor does an officer. A raised budget counts as so many parts.

**Every node says the same.** What has been used is kept in the store, so it outlasts a restart and comes with a copy of the ledger. Only an account's first megabyte is not written down until it has used more.
Being behind lets nothing through. A node catches up before it judges an account that is within 128 MiB of its limit, as all are while budgets are shrunk.
It catches up before it judges any account, if it was last known to be up to date over a second ago.
