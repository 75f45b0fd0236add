# Paying with no signal, and by a typed code

A member with no signal could not pay. Paying by code had been built once and [taken out](refused-work.md): half of what its review found was its own. Each of those faults came from a second
place that decided whether a sale was paid. So this design has none.

| | The first design | Now |
|---|---|---|
| The till's *Paid* | From the receipt of the code that it sent, so a replay of yesterday's code needed rules of its own | From the account's history, as for any payment. The scanner only sends |
| The code | A second order, signed and saved beside the first | The saved order with its mark changed, signed when it is shown. So any payment that is stuck can become a code |
| Reading a code | A parser for orders | The till builds the body that would pay its sale, and compares bytes |
| Other tills | `client.Relay` and `submit CODE`, which could succeed for a code that paid somebody else | Left out. A program posts the bytes, and reads its own feed |

Once a code has been shown, only a receipt can end its order. A device that was merely turned away must not say "Nothing was paid", since the till may still send it.

The phone does not send an order that it signed with no network, even when the network returns. It could not check its kept charter, and a false one could misstate the amount. An honest till refuses such a code.

The code's deadline needs the region's time. The wallet keeps the difference between that and its own clock, so a phone that is days wrong still pays. One whose clock was changed since gets `expired`, or a code that lasts longer.

## The short code

A typed code cannot carry what the sale is for, so its memo differs from the scanned one's, and the memo is part of a sale's id.

| | |
|---|---|
| Make the id of the reference alone, as the first design did | A code that was paid just before an upgrade of the pages would have another id after it, and could be paid again |
| Keep the ids, and let the till take either memo | Built first. Two devices [paid one sale twice](bugs/a-scanned-and-a-typed-code-paid-one-sale-twice.md) |
| **Give the link the typed code's memo, and the item apart** | Chosen. The rule for ids is unchanged, and both ways come to one id |

## What a payment costs

No request was added between a scan and its receipt. The wallet reads two more small records from its own disk as it opens, and one at the tap.
The decoder for the camera is 44 kB once minified, where the first design shipped 192 kB, and it is loaded only when a camera starts.
