# One member's refunds held up everybody's payments and reads

- Kind: load
- State: fixed
- Test: `api.TestRefundsOfOneOrdersRowsAreNamedWithoutReadingItAgainAndAgain`, `api.TestAMemoryKeepsTheLatestAnswersAndNoMoreThanItHasRoomFor`

## How it showed

A model acting as a tester paid a second account 1,024 rows in one order, and refunded a little of the first rows again and again. Five nodes shared three cores. No release had this bug.

| | Before | After |
|---|---|---|
| Another member's median payment, while she has 16 feeds on each node | 496 ms | 4 ms |
| A page of her history | 1.1 to 1.7 s | 6 to 10 ms |
| Another member's median read, while she reads that page | 3.8 s | 2 ms |

## What caused it

To name the payment that a refund gives back, each reader read the refunder's lines of that millisecond and all the later rows of the order, 16 at a time, for each refund.

## How it was fixed

A page reads those lines once for all its refunds, in larger runs. A node remembers the names of at least the last 32,768 refunds for all its readers.

## What it cost

About 15 MB on a node at most. A refund that a node does not remember still costs it one read of the later rows of its order.
