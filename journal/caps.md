# One cap for every pair, and caps that a restore cannot forget

## The problem

A captured region can export money that it never had, and only a cap bounds that. Caps were orders, one for each ordered pair, and founding set none.
Forty regions needed 1,560 orders, and as many again after each audit. Three open bugs followed: [an accomplice](bugs/accomplice-fills-an-honest-regions-share.md)
where there was no cap, [a cap that a restore forgets](bugs/a-restore-forgets-a-cap-that-nobody-heard-of.md), and [one that a thief revives](bugs/a-thief-can-revive-a-cap-during-a-restore.md).

## The default

| Option | Why not, or why |
|---|---|
| Founding drafts every pair's order | 1,560 orders to sign and carry, and a new region has none |
| A cap for each day or month | It needs no renewal, but a thief gets it afresh for as long as a split lasts, and it rests on clocks |
| **One figure in the charter** | Chosen. One amendment sets or renews it everywhere, a restore cannot forget it, and a new region has it |

A pair's own cap takes its place. An order for a cap of 0 used to leave none, and now leaves the charter's.

After a restore or a fork, a pair's own cap counts as full. To do the same with the charter's would stop the region's trade with all 39 others until the trustees gave the same
room again, which they would always do. So at level 2 that count stands as the books have it, and each loss can let in one more cap from each peer. Level 3 [waits for the corrections, and counts them](bugs/a-restore-doubles-the-charters-cap.md).

The deep audit must know where each count began. An amendment has a place among the treasury's orders, but none among the imports. A line of zero in the treasury's
history would have given one, but every reader of histories would have had to learn of it. The ledger keeps a row for each peer and renewal instead.

## After a restore

Level 1 takes caps back from the region's own last statement. That needed five rules about whose order to believe, and still left two bugs open.
Now the lift states them, and those rules apply only at level 1.

- **A lift that states nothing** was at first to keep the backup's caps. With the guessing gone, that would have been less safe than level 1, so it is rejected.
- **A lift at first began every count afresh,** to save the trustees an order for each pair. Three old tests then showed Holm taking 100 under a cap of 50, half in the lost history. A stated cap now counts as full.
- **A lift drafted before a cap is approved again** would have put the backup's cap back, in the very order of steps that the runbook allowed. So a lift never loosens a cap that was ordered for its own generation.

`no_cap` is only a warning until the region activates level 2. As an alarm it would have stopped `status --wait` at the first node of a rolling upgrade. From then until the switch, that command [succeeds in spite of it](bugs/alarms-stopped-a-rolling-upgrade.md).
