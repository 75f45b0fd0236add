# A month that ended between a forgotten payment and its correction never added up

- Kind: wrong answer
- State: fixed
- Test: `report.TestAPeriodThatEndsBetweenAForgottenPaymentAndItsCorrectionAddsUp`

## How it showed

A tester, which was a model, paid 50.00 abroad after a backup, let the month end, and then restored and corrected the region. `report network` failed for that month for ever. The region's own report gave her the 50.00, with no warning.

## What caused it

A correction counts on the day that it is booked, and the other region's credit on the day that it was made. The totals said nothing of later corrections.

## How it was fixed

A region's totals give the corrections since the period's end of exports from before it, and its report warns of them. The network's has a row for as much of a pair's difference as those explain, and no more.
No line is dated back, since the report must agree with the members' statements.

## What it cost

`supply.csv` has one more row. A correction from before level 4 does not date its export, so every earlier period warns of it.
