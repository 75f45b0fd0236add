# A heading was believed for one word, and ditto marks swallowed rows

- Kind: wrong answer
- State: fixed
- Test: `cli.TestAPayrollIsReadOnlyIfItCanMeanOneThing`

## How it showed

A model acting as a tester had `Gross pay` paid beside `Net to employee`, and saw `Amount (cents)`, `Amount (USD)` and `Pay period` read as sums. Two ditto marks among the names dropped the rows between. Under `address,memo,amount`, the row `ADDRESS,1,250.00` was 250.00.

## What caused it

A heading's last known word decided, whatever the others said. A name could span lines. A split amount was looked for only in the cell after it.

## How it was fixed

A heading over figures is believed only if all its words are known. No cell of a row may take in another line. The cell before an amount is checked too, unless it is headed as a number.

## What it cost

An unusual heading must be renamed, as the refusal says. A heading in another language is judged only by its brackets, and `7,2` is still a memo and an amount.
