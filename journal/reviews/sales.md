# Review: a sale is taken once, by the payee's ledger

## Found

- [A refunded or corrected sale](../bugs/a-refunded-sale-turned-its-other-payment-away.md) turned the other payment away, so a buyer kept the goods and her money. Fixed.
- [A shop's link](../bugs/a-link-had-a-purse-elsewhere-pay-a-sale.md) had a code paid twice with no split. Fixed.
- [A correction](../bugs/a-purse-paid-a-sale-that-a-correction-had-paid.md) left its sale unpaid. Fixed, unless [the purse pays first](../bugs/a-correction-pays-a-sale-that-a-purse-has-paid.md).
- [No check knew of sales](../bugs/nothing-checked-that-a-sale-is-paid-once.md). Fixed.
- A returned payment was said to have been paid "from a travel purse", though after a restore it may have been home's own. The words no longer say whose.
- [An order with no era](../bugs/an-order-with-no-era-revives-when-time-goes-back.md) had its next attempt, and is still open.

## Held

- No export was both credited and refunded, or neither, and no replica differed, in over 200 simulations and 60 of the adversary's stories with sales.
- A home that is restored, and pays a forgotten sale again, gets that payment back.

These were judged by reading, with no new test.

- A row is found by the payer's home and is made only by a payment in full. So no member can bounce another's payment, or learn of it. A purse's row is charged to its budget.
- With any number of clocks in touch, a confirmed date lies among a majority that agree, so it cannot stay in a false future.
- A batch that is shed between two turns has had none of its orders taken.
- A node that lags can tell only an era that has ended, which has an order refused and never revived.

## Changed tests

- The test of a purse that pays past the warning lost its mark and gained an assertion. It is stricter.
- The drill's checker demands a balance of every call with a pass and of no other. Only a run in which clocks jump excuses an order's withheld balance, and never a lookup's.
