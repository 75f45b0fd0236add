# A fraud examiner at the till

What can a buyer or a shop gain from [relayed orders](relayed.md), [hedging](hedging.md) and [feeds from memory](live.md)? Someone who had written none
of them read them at 844ebb8. Nothing was found in the ledger's rules. The faults were all in what a client made of a true answer.
Those in paying by code and in daily limits left [with those features](refused-work.md).

## What was found

| Who gains, and how | The fix | Test |
|---|---|---|
| A shop is paid twice, or believes that it was not paid. If a feed's first packet came and the rest was late, the till said *Live*, *Waiting for payment* and *No payments yet today* | A feed gives nothing until its opening is whole | `TestATillThatHasHalfOfAFeedsOpeningDoesNotCallAPaidSaleUnpaid` |
| A shop tells a buyer whose answer was lost that the payment failed, and charges again. The phone knew of the first payment and said nothing | The form warns of a payment to that address whose end the member has not seen | `TestAShopThatChargesAgainForAnUnconfirmedPaymentMeetsAWarning` |
| One phone pays one sale twice. Each scan opens a tab, and one offered home and the next the purse. Each looked only at its own memory | For a payee on another island, the tap looks at the disk | `TestTwoTabsDoNotPayOneSaleFromHomeAndFromThePurse` |
| A phone says "Nothing was paid" of a sale that is paid. It had stopped sending, looked the id up, and took another device's refusal for its own | After a sale's refusal it sends its order, which can no longer be carried out, to learn whose refusal that was | `TestAPhoneThatOnlyAsksDoesNotTakeAnotherDevicesRefusalForItsOwn` |

No payment makes another request. One to another island's till reads the phone's outbox once more, and a refused sale that was looked up costs one replay.

The earlier tests missed these because each had one tab, one day, an opening that came whole over loopback, and a till that chose its memos well.

## What was tried, and held

All of this was by reading, beside the tests that were there.

- **The balance.** Every route ends in one `verdict`. Replays are answered only after the signatures are checked, in a siege and on full disks too. The one wait that
  looks at a balance is skipped for a relayed order. A payee's line has the order's id, but looking that up needs the payer's key.
- **Lines missed or doubled.** A watch that overflows, a snapshot installed under one, a gap filled while the feed goes on, a restore, and a tab that is hidden and shown.
- **A false "failed".** A hedge that is turned away while another copy is in flight, a reload, and a second tab.
- **A revoked key's feed.** The key is judged before each commit's lines are handed over, and again in any view that a backlog is read from.

## What is left

- A shop can still charge again, and a buyer can still agree. With no network nothing can tell a true refusal from a false one.
- A sale that was paid before midnight shows as *Waiting for payment* if its screen is reloaded afterwards, and its line is no longer among the newest twenty. The till does not know when a sale began.
- A tab left open on a sale, which another tab then had refused and paid at the second try, says *Refused*. *Try again* shows that it is paid, and pays nothing.
- A link so poor that it never carries a whole opening, of at most 256 lines, now never brings a till up to date. Before, it did so by parts.
