# A payroll's row was paid again, though nobody had said so

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts`

## How it showed

A tester paid a file of two rows, corrected the invoice number in one, and ran it again with `--yes`. The other row was paid twice, with only a notice.
A file that had been paid with `--period 2031-05` was also paid again in full, if the flag was left out or written as `2031/5`. So was a row whose memo a spreadsheet had given a curly apostrophe, or had stripped of leading zeros. The script is `again.txtar`.

## What caused it

The command guessed from the memos' numbers that a file was a new period's. And the period was added as plain words, so the paid rows no longer looked like the file's.

## How it was fixed

Only a month, a numbered week or a date counts as a period, and an unchanged row that names one makes the file a repeat. `--period` goes in brackets, and a paid row is compared both with it and without. Punctuation and leading zeros do not count.

## What it cost

A new file whose memos name their period in other words, and in which one row never changes, needs `--period`.
