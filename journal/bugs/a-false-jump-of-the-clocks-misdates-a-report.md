# After a false jump of the clocks, a report can differ from a statement

- Kind: wrong answer
- State: fixed
- Test: `report.TestAnExportSettledInAFalseFutureIsNotPendingOnceTimeIsBack`, `report.TestAReportAndAStatementPutALineOfAFalseFutureInOnePeriod`, `report.TestADeliveryInAFalseFutureCountsFromWhenTimeCameBack`, `node.TestALineOfAFalseFutureCountsFromWhenTimeCameBack`

## How it showed

A region's time jumped 400 days ahead, and came back the next day. In a report up to the day after, an export that was settled during the jump was still pending.
With an issue during the jump, the treasury closed at 3.00 in the report, and at 1.00 where a statement ends.

## What caused it

A report cuts the region's history in one place, after the last event that is dated before the period's end. A statement cuts one account's, and so sees time come back only at that account's next line.

A delivery has no line, and so no place in the history. All that is kept is the time at which it was settled.

## What was tried

These were weighed, and none was built.

- **Cut each account by itself, as a statement does.** A payment's two lines could then fall in different months, and the balances would not add up to the audit's.
- **Cut a statement as a report does.** A node keeps no index of where the region's time stepped back.
- **Date a delivery from when time came back.** Once the false date has really passed, a false time cannot be told from a true one. And a jump in which nothing but deliveries happened leaves no step in the history.

## How it was fixed

- **The store keeps a row for each set-back:** the time, and the place in the history. A statement cuts there, as a report does.
  The ledger finds one by comparing each line's time with the last, which it keeps in its summary. That is one comparison for a line, and seven bytes for a commit.
- **A delivery had a place after all.** An outcome is applied in the entry that archives its slice, and the slice lies in the history. So no export stores an era, and backups of level 1 are read rightly too.
- **An idle region applies no entry,** so its leader proposes one when the time is behind the history's end.
- **Level 1 kept only that the time had gone back.** If so, the leader reads the history once after the activation, and proposes the places. Until then a statement is cut as the previous release cuts it, since its nodes answer too.

## What it cost

A report now finds the steps in a pass of its own, which restores no order and checks no signature.
With 600,000 payments that took 0.15 core-s, beside the audit's 15.

In `BenchmarkAged` with `-payments 1000000`, run alternately on a busy machine, a payment of the first quarter took 4.4, 4.5 and 3.8 µs before, and 4.0, 5.1 and 3.4 after.
