# A fraud examiner at the till

What can a buyer, a shop or the thief of a phone gain from [paying by code](relayed.md), [hedging](hedging.md), [feeds from memory](live.md) and
[limited keys](limits.md)? Someone who had written none of them read them at 844ebb8. Nothing was found in the ledger's rules.
The faults were all in what a client made of a true answer, and in one door that a limited key could hold shut.

## What was found

Each test but the command line's was seen to fail before its fix. That one needs the new flags, and the old script shows the fault: it never said what the sale was.

| Who gains, and how | The fix | Test |
|---|---|---|
| A buyer shows the same code every day to a till built on `client.Relay`. It promised that the sale was paid if the error was nil, and a replay is no error. The stall served 10 and was paid 5 | A sale must have a reference, as the pages' always did. Only that is compared, so such a till now takes short codes too | `TestTheClientDoesNotTakeOneCodeForTwoSales` |
| A buyer gives `islandline submit` a code that pays anyone anything. It said "Paid", and with `--json` named neither payee nor amount | `--to`, `--amount` and `--memo`. Without them its text says that nothing was checked | `codes.txtar` |
| A buyer shows the code of a sale that was refunded before midnight, at that sale's screen. The till had only today's lines, and said *Paid* | It reads back to a replayed receipt's time before it says what was kept | `TestYesterdaysCodeDoesNotPayASaleThatWasRefunded` |
| A shop is paid twice, or believes that it was not paid. If a feed's first packet came and the rest was late, the till said *Live*, *Waiting for payment* and *No payments yet today* | A feed gives nothing until its opening is whole | `TestATillThatHasHalfOfAFeedsOpeningDoesNotCallAPaidSaleUnpaid` |
| A shop tells a buyer with no network that the code failed, and charges again. The phone knew of the first payment and said nothing | The form warns of a payment to that address whose end the member has not seen | `TestAShopThatSaysACodeFailedMeetsAWarningOnThePhone` |
| One phone pays one sale twice. Each scan opens a tab, and one offered home and the next the purse. Each looked only at its own memory | For a payee on another island, the tap looks at the disk | `TestTwoTabsDoNotPayOneSaleFromHomeAndFromThePurse` |
| A phone says "Nothing was paid" of a sale that is paid. It had shown a code, looked the id up, and took another device's refusal for its own | After a sale's refusal it sends its order, which can no longer be carried out, to learn whose refusal that was | `TestAPhoneThatShowedACodeDoesNotTakeAnotherDevicesRefusalForItsOwn` |
| A thief with a limited key keeps the owner from paying, and writes to the log with no budget, by sending orders that the key may not give. A siege kept out only revoked keys | It keeps out any key that has lost the right to that kind of order | `TestALimitedKeysOtherOrdersDoNotKeepItsOwnerOut` |

No payment makes another request. One to another island's till reads the phone's outbox once more, and a refused sale that was looked up costs one replay.

The earlier tests missed these because each had one tab, one day, an opening that came whole over loopback, and a till that chose its memos well.

## What was tried, and held

All of this was by reading, beside the tests that were there.

- **The balance.** Every route ends in one `verdict`. Replays are answered only after the signatures are checked, in a siege and on full disks too. The one wait that
  looks at a balance is skipped for a relayed order. A payee's line has the order's id, but looking that up needs the payer's key.
- **A false *Paid*.** A code for another payee, amount, reference, region or network; a payment by the stall itself; a refund from abroad that bears the sale's memo; money in flight.
- **Lines missed or doubled.** A watch that overflows, a snapshot installed under one, a gap filled while the feed goes on, a restore, and a tab that is hidden and shown.
- **A false "failed".** A hedge that is turned away while another copy is in flight, a reload, a second tab, and a code that is called off while the till sends it.
- **A revoked key's feed.** The key is judged before each commit's lines are handed over, and again in any view that a backlog is read from.
- **The limit.** Payroll, refunds, exports that come back, two signers, a changed amount, purses, and dates that jump.

## What is left

- A shop can still charge again, and a buyer can still agree. With no network nothing can tell a true refusal from a false one.
- A sale that was paid before midnight shows as *Waiting for payment* if its screen is reloaded afterwards, and its line is no longer among the newest twenty. The till does not know when a sale began.
- A tab left open on a sale, which another tab then had refused and paid at the second try, says *Refused*. *Try again* shows that it is paid, and pays nothing.
- A buyer whose key is over its budget holds a till at *Not confirmed yet* until the shop leaves that sale.
- `limit_key` waits for budget and for disk space as any order does. Against a thief, use `revoke_key`, which waits for neither.
- A link so poor that it never carries a whole opening, of at most 256 lines, now never brings a till up to date. Before, it did so by parts.
