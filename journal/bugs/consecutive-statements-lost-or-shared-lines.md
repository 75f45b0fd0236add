# Consecutive statements lost an hour, or shared lines

- Kind: wrong answer
- State: fixed
- Test: `office.TestADayBeginsAtItsFirstSecondInAnyZone`, `office.TestOnePeriodEndsWhereTheNextBegins`, `cli.periods.txtar`

## How it showed

Where summer time begins at midnight, a day's last hour was on no statement. `--to` with a time left out most of its last second.
After the clocks had jumped, two periods had lines in common.

## What caused it

A day's end was worked out from a midnight that did not exist, and the two ends of a period were found by different rules.

## How it was fixed

A day ends where the next begins, and a time covers its whole second. `from` and `until` both cut the history after the last line
dated before them.

## What it cost

A line that was dated ahead is in the period in which it was made, and not in that of its date.
