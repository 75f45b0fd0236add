# Payrolls stop guessing

[Named runs](payroll-runs.md) left four guesses: which column is money, whether another run is this one corrected, which old payments were payrolls, and whether a purse pays alone.
Models acting as testers beat each of them, most on real nodes. A model wrote the design below on paper, and another built it.

## Options

| Guess | Options | Chosen |
|---|---|---|
| The column | Lists of words had been [tried three ways](bugs/some-headings-in-other-units-are-read-as-sums.md). Only `amount`; or only `amount` unless a person names another | The last. It deletes the lists. Other columns are then passed over, so that gross and net can stay in one file |
| A corrected run | The same sum or memo, as before; the payee alone; a flag for each new run | The payee, for six days. A flag would be in every script |
| A name that drops a mark | Fold marks away; or hold | Hold. Stored names are folded already, and "week 1 12" is not "week 11 2" |
| Old payrolls | Marks, batches and bracketed periods, as before; or any payment from before runs | Any payment. It deletes the reading of brackets and the finding of batches |
| A purse | Have the payee's region refuse the second, as for sales; or no runs from purses | No runs. The first [needs a name on each row](payroll-runs.md#the-attack-on-the-design) |
| A lost answer in the console | Plan again, with better words; or keep the signed order | Keep it. A plan cannot tell a payment from its own repeat |
| The room under a cap | Put each count in the statements; or let the source estimate it | Estimate. It stops no payment, and needs no new format |

## What the attack on the design found

- Folding takes the zeros from "2031-05", and leaves those of "203105". To drop all zeros would make "week 10" like "week 1", so they are optional only before a number.
- A page lists a payer's last 1,000 orders. A run that was further back passed for payments by hand, so each order now has its time.
- A comma in a column that is passed over would move another figure into the amount's place. Such a file's rows must be as long as its header.
- `--id` passes over a plan's obstacle, since the id may have its answer. It would have let a purse pay at level 3.
- Whether an account is frozen is not told to other members, so only a treasury's preview shows it.

## Costs

- For 90 days after a region activates level 3, each run asks about everyone who was paid before. April's old payroll now holds the rows of a half-paid May, though it named its period.
- The planner still reads replaced purses, for their previews. So it lost less than was hoped.

## A wrong turn

The console's first attempt kept its promise open until the order was decided. The form that began it then stayed busy, which the browser tests take for a screen that has not settled.

## What a tester found

Another model tested it on real nodes, with a real outbox of 0.3, and read the changes to its tests.

- The check of a row's length missed a row that had a comma in its gross and left out its memo. Its tax was paid. Such a row is now refused.
- A payment by hand for "Wages [May]" no longer held a row for "Wages", and its test had been changed to agree. A memo is again compared both with its brackets and without.
- The deep audit passed a run that a purse had paid at level 4.
- The console said that a payment might have been made, when its region had answered that it waits for reconciliation.
