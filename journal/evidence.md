# What the pages may say

A review used the pages as a person would, and found that they said things on no evidence. The till said "Paid" for a
sale that it had refunded, and "Live" for 50 s with its packets lost. The wallet called a frozen purse ready, paid one
code from two devices, and made an abandoned payment whenever it was next opened. A tapping game on another site could
empty it. Each word had been shown until something contradicted it. Now each is shown while something supports it.

## Why the tests missed it

They waited for a phrase to appear, and none waited for one to go. They pressed each control within milliseconds, so a
panel that shut itself every second was always open. Their network failed at once or not at all, and never fell silent.
They used one device for a member, and began every journey in our own pages. And one test pinned a defect as a feature:
it was called `TestAnOrderThatNeverLeftIsSentAtTheNextVisit`. We had asked only whether a payment could be lost or doubled.

## An abandoned payment

| Option | |
|---|---|
| Drop it when its screen closes | The wallet could never say whether it had been paid |
| A deadline alone | A buyer who pays cash and opens the wallet within it still pays twice. And the phone cannot tell expired from paid |
| A deadline, sending only while its screen is open, and a cancellation under the same id | Chosen |

The cancellation is the same order with a deadline of 1 ms after 1970. The ledger needed no new rule: it either records
"expired", which uses the id up, or says that the id is taken, and the receipt then says how. A payment that goes well
makes the same requests as before, and one more signature. The two minutes are a judgement, and were not measured.

At first the wallet compared the deadline with the region's time at each attempt. When that time stepped back, an order
that it had said it was calling off was no longer overdue; a test met this by chance. The decision is now saved.

## One code, many devices

A deadline makes each device's bytes differ, so the second device is told `id_conflict`, and reads the receipt. Asking
before showing the form would have been kinder, and would have cost every sale a request.

Reading the old scheme found two more ways to pay twice from one account. It moved to the next id after any refusal,
even one that left the id free for another device. And it counted a purse's refusals against home's ids. Now only a
recorded refusal moves on, and the paying account is part of the id.

The review's own case used a purse and its home, which no rule on ids can join, since they are two ledgers that
may be apart. We considered using up the purse's id before paying from home, but the next id would then be free. So
devices agree on the account instead, and [the limit is stated](../docs/pages.md#wallet).

## A tap that was meant for another page

A page cannot learn who opened it, since a referrer can be withheld. A delay alone is beaten by a game that lasts longer,
and a quiet second alone by a slow one. Two controls alone are beaten by two thumbs. So there are both: a box that wakes
after a quiet second in front, and then the button. It costs every member a tap. We thought of asking only on screens
that a link opened, but a link can open the screen before, with its button in the same place.

## "Live"

The till used to go by its failures, and noticed one only after trying six addresses for eight seconds each. Now one timer
takes "Live" away, and each heartbeat puts that off for three seconds. An idle till sends nothing more than it did, and
no longer asks one node for its clock.

## A purse on a restored island

The suspicion was true. The wallet signed for the generation in home's charter, and on being turned away asked home
again. It now asks the island that turned it away, and signs afresh if that was the order's only attempt. The test gives
home's charter a wrong generation in the browser; it does not restore a region.
