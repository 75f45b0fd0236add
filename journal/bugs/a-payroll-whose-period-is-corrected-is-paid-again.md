# A payroll whose period is corrected is paid again

- Kind: lost data
- State: open
- Test: `payroll.TestAFileIsNotPaidAgainWithItsPeriodCorrected`

## How it showed

A file of "Wages April" and "Hire" is paid. With April corrected to May, both rows are paid again, even with only `--yes`.

## What caused it

The corrected file and next month's are the same bytes, and next month's must be paid with no question.

## What was tried

Believing only `--period` refuses an ordinary week's file, whose memos plainly say which week it is. Asking when two periods are paid close together would stop a clerk who is catching up.
[The other guesses were removed](../similar-rows.md), and this one was narrowed.

## Known issue

If a paid file's memos are changed from April to May, it is May's payroll to the letter, and is paid with its undated rows. Do not run a file again after correcting its period.
