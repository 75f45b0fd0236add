# A proposal that races a payroll under another name pays it again

- Kind: lost data
- State: fixed
- Test: `audit.TestAProposalIsOneOrderAndAPayrollsNamesItsRun`, `payrolls.TestSearchPayrolls`

## How it showed

A model acting as a tester found it by reading, and showed it on real nodes. Two machines proposed one file in the same second, as "May 2031" and "2031-05".
Both proposals waited, both were approved with no warning, and everyone was paid twice. One after the other, the second is held.

## What caused it

The count of a payer's orders ends a stale plan, but a proposal neither raises that count nor is held to it. The sums protect only one name and one address.

## How it was fixed

A proposal is held to the count as it is made, and raises it. The search no longer passes over the race.

## What it cost

Of two payrolls that are proposed at once, one is refused, and is run again.
