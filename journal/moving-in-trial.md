# Moving in and closing a month, from the manual

A model that had written none of it played the cooperative on `islandline demo`, with fifteen real nodes. It read the manual, and the pages' tests to drive Chromium. A throw-away script worked out every balance from what had been sent.

| Part | What was done | Result |
|---|---|---|
| The roll | 45,000 members, in two differently saved files at two desks. Each step was repeated, three were cut short, and the leader was killed twice. Of nine odd files, UTF-16 was read and eight were refused by line | Each was funded once |
| Claims | Three in Chromium, by the camera. 147 by the command line, at two desks at once | Each worked once |
| Rent | 150 mandates for three months, from three commands at once, with the leader killed in each month. Some were short | 365 collections, none twice |
| A payroll | 20,002 rows, proposed twice at once, and approved by two officers at once while the leader was killed | Paid once |
| The month | Three regions, each cut off, with four payments in flight at midnight and one just after | All 45,004 balances and 129,583 postings of the largest were the script's. The trial balances and money in flight agreed with `audit`, and no figure changed once the links were back |
| A restore | On two other regions, of a roll whose member had paid abroad | [She was paid twice](bugs/a-roll-funded-a-forgotten-account-again.md) |

It also found that [lost leading zeros confused a roll](bugs/a-resaved-roll-seemed-unopened.md), and that [a purse's load seemed to pay a treasury](bugs/postings-gave-a-load-to-a-treasury.md). A spreadsheet's dash for zero was called "below zero". The manual left out `confirm-time`, and that a roll may have no other columns.

The outside check's `rolls` and `rival-rolls` then came back from 3ab0f487. They now also judge postings, trial balances and reports of a running region. Seeds 3489497421 and 3598530496 broke nothing.
A build that overpaid one member and dropped some postings broke both promises, with seed 321024567.
