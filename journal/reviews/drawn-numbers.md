# Review: account numbers that are drawn

## Found

- [A region's first day](../bugs/a-first-day-rollback-gives-out-a-number-again.md) was left out for the tests' sake. Fixed: only a rehearsal's charter asks for numbers in order.
- Hardly any check ran on drawn numbers, and the ledger's random stories passed over the accounts that had them. Now those stories, the simulation, the adversary, `runbook.txtar` and the
  whole outside check use them. The drills, the demo and the tests of the node and the pages still number in order until a region's first restart.
- In seed 1050 the calm's operator excused a dead node beside two old disks, against the runbook, and so failed a sound product. It now keeps out of ordeals.

## Held

Nothing in the product was found to assume dense or ordered numbers.

- With every number drawn, the tests of `ledger`, `audit` and `backup` pass, but for nine that themselves name or sort numbers.
- So do seven scenarios of the outside check: `fork`, `restore`, `spent-load`, `stolen-purse`, `rot`, `slow-copy` and `budget`.
- With numbers above 2³¹, six stories of the wallet, the till and the console pass. A seventh stops where its typo, one more digit, was refused in other words. That is now called a typo too.
- A region opened 45,000 accounts in full lists, and restarted. On a loaded machine, indexing a million scattered numbers took 1.1 s, the worst single one 40 ms, and a lookup among 45,000 0.2 µs.
- By reading: a draw depends only on the pool, the entry's time and the holders, so replicas agree. A confirmation's pages span 2³⁶, so they cover every number.

A limit remains. In a late generation with a crowded range, a long list finds no room and is numbered in order, so two histories that each open one can share numbers. With 45,000 scattered
accounts in that generation's range, a full list begins to meet this at about the twenty-fifth generation.

The three small fixes beside it were judged by reading, and nothing was found: the words of `fenced`, the pause for want of room, and the courier's logbook.

## Changed tests

- `TestARollbackGivesNoStranger…` and `TestARollbackChargesNoStranger…` are as strict. Both fail when a correction no longer passes a later account by.
- `TestOfTheNumbersThatShareASlotOnlyOneNamesAnAccount` and `oldbackup.txtar` are as strict. The node's test only gained a subtest.
