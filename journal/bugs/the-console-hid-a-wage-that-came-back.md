# The console hid a wage that came back

- Kind: wrong answer
- State: fixed
- Test: `web.TestATreasurerSeesThatAWageIsOnItsWayAndThatItCameBack`

## How it showed

A model acting as a tester paid a payroll in a split, with a row for an account abroad that does not exist. "Paid" counted what was on its way. The row that came back was listed as any other, with *Ask back*, and in a proposal stayed "Approved".

## What caused it

Each screen showed the order's outcome, and not its payments'.

## How it was fixed

The outcome gives the two sums apart. Recent payments show each export's state, and a node gives each approved payment's, by the code that judges a run's rows.

The same tester found that a corrected row could not be paid after the wrong sum was returned. Named runs had already mended that: `web.TestACorrectedRowIsDueOnceTheWrongSumHasComeBack` passed with no change.

## What it cost

One read for each export that is listed.
