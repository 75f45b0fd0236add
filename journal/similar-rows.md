# A payroll asks, where it used to guess

[The guard against paying a file twice](files-that-people-save.md#running-a-file-again) had been mended eight times. The last fixes each undid a mistake of the one before:
holding back [reworded files](bugs/a-payroll-with-every-memo-corrected-is-paid-again.md) left out [next week's wages](bugs/next-weeks-wages-were-taken-for-a-corrected-memo.md) and [a sum that matched by chance](bugs/a-chance-sum-was-taken-for-a-corrected-memo.md), and letting those through [paid twice again](bugs/an-edited-payroll-was-guessed-to-be-new.md).

The cause was common to all. A held row was treated as paid, so `--resume` dropped it and exited 0. Both mistakes cost money, and each threshold only moved the loss from one side to the other.
"Invoice 8" after "Invoice 7", for the same sum, is a correction or the next invoice. The rows do not say which.

## Options

Only the last was built.

| Option | Why, or why not |
|---|---|
| A better measure of likeness, such as edit distance | Still a guess: "Invoice 8" is near, and "Salary" is far from "Wages" |
| Only exact rows count | Pays every corrected file twice |
| Every run must have `--period` | Stops every script of the last release, even on its first file |
| Ask about any payee who was paid lately | Nearly every file asks, so scripts would always carry the answer |
| An answer for each line | Deleting the paid lines does the same, with no new syntax |
| **Paid, due, or similar; and a similar row stops the run** | Chosen. A needless suspicion now costs one question, so the net can be wide |

With nothing to weigh, these went: the share of sums in common, the exception for one sum, the initials of words, the count of payees with a new date, and the window of five days.
A row whose amount and memo both changed is now caught too, if any other row ties the file to the earlier payroll.
Brackets in a file's own memos no longer pass for `--period`, so "Wages [corrected]" is not a new period.

## The guess that stays

An ordinary week's file must be paid with only `--yes`, though it has "Wages of week 2" beside an unchanged "Nets". So memos are believed when they name another period, and undated rows go with them.
Periods are now compared payroll by payroll, and not row by row: in some unit, the two must have no number in common. At least half of each one's rows must name that unit, and the rest no period at all. Short of that, an unchanged row is similar, where it used to be paid or due.
[A file whose period is corrected](bugs/a-payroll-whose-period-is-corrected-is-paid-again.md) is therefore still paid twice.

One of our sample files has "40 hours" and "13th month", with the sums of week 7, and must be paid. The rule of initials had been written for it. Now the thirteenth month is read as a period, and "40 hours" alone is asked about.
That word is in the list because of that sample.

## What it costs

Long undated files often share a sum. Two of the outside check's, with 1,074 rows over 80 payees and 900 amounts, should share about 16. Its clerk [now answers](changed-tests.md#a-payrolls-similar-rows) for such a file.
A file in which every row has both a new amount and a new memo has only its payees in common with the old one, and is new.

Reading and judging 300,000 rows, each with a memo of its own, took 14 s against books in memory, and 24 s with every memo corrected. That is one run on four busy cores. The old rules were not timed beside it.
