# Recovery by cases

## The problem

A correction's amount depended on refunds, sales, thefts and earlier corrections. So corrections did not commute, and each order of events needed a patch of its own.
Of the 99 money bugs up to e1dfa224, 69 were of this kind.

## What was chosen

A correction moves its whole amount, and a shortfall is a debt. One pure function works out what is still owed, and the trustees book that as an adjustment.
