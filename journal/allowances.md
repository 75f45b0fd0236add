# Allowances

> **Since this was written:** a purse's keys and ranks [end with their generation](stolen-keys.md#purses).
> What waits under a cap is released in [smaller steps](bounded-costs.md).

**The problem.** A member wants to spend on another island while it is cut off from home, and a treasury wants to be refilled
before it runs dry. The value must never be spendable in both places, and the records that manage it come in any order.

These were choices between rules, made by stories and not by measurement. Each story is a test in `internal/ledger`.

## One mechanism

| Design | Why not |
|---|---|
| A lease: the right returns home when it expires | Two wrong clocks both believe that they hold it |
| A bounded counter, with rights kept apart from balances | A second pool to audit, with its own duplicate state and its own forks |
| **An ordinary export to an account that the member also controls** | Chosen. Exactly-once, cancelling and the audit come with it |

## What order can do to a purse

Control records travel first, so they routinely overtake the load that they are about.

- **A revocation arrives before the load that carries the revoked key.** The load must carry keys, so that a certificate
  handed in by itself opens a usable purse. Changes as differences would need to arrive in order, so each record carries the
  whole state and a rank, and whichever comes first opens the account. The rank is a position in the control stream, not a
  counter in the account: a counter would go back when a region is restored.
- **"Send it home" arrives before the load.** It would find an empty purse, and the load would then stay abroad. So the
  request names the size of the export stream, and earlier loads that come later are refused, which refunds them at home.
- **A phone is stolen abroad, during a split.** Keys can be revoked at the purse, and stay revoked whatever home says later.
  They cannot be added there, since home would not know of them and could not revoke them.
- **The home account was closed meanwhile.** A closed account takes no payments, but takes its own money back, and can pay
  it out. Requiring a zero balance to close was no use: a refund can land years later.

## Top-ups

The first draft gave requests a counter of their own. A request's index in the control stream is already a number that is
never reused and never taken in twice, so "at most once for each request" needs no state at the payer.

The holder asks again at once after a grant that leaves it low, which the cap bounds. After a decline it waits for the next
spend. Otherwise an empty payer and an empty purse would trade requests and declines over the satellite for ever. The price:
a purse at zero whose request was declined asks no more until the member loads it or signs the terms again.

The cap stays with the payer, and the amount asked for is only a hint, so a captured holder gets no more than was signed for.

## The cap on inflow

An export over the cap could be dropped, to be sent again. But then raising the cap does nothing until the next boat, and a
link resends the same cargo all day. It is kept instead: the slice is archived anyway, and a row marks the run as waiting.
Smaller exports pass a large one. Releasing is done 4,096 exports to a log entry, so that payments go on meanwhile.

Inflow falls when our exports are confirmed, not when they are made. Counting them earlier would make room that a refusal
then takes back, and refusals, being control records, are never held.
