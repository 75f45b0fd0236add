# What a roll holds for a person, and one form for typed text

Testers, which were models, found eleven ways in which a roll or a mandate guessed. Five paid twice or wrongly. Rolls had a reader of their own, and five packages each had an idea of a digit or a space.

## Where a person answers

| Option | Why, or why not |
|---|---|
| A flag and a tick, as a payroll has | It would be asked at each of five steps, at each desk, and again whenever a member is added |
| Write the name in full, or move the row | What there was. It tells nothing of a row that is the sum of all the others wherever it stands |
| **A column `answer` in the file** | Chosen. It lasts, the second officer's copy must have it too, and the command and the console need nothing new |

It has two words, so that one answer cannot settle another question. A third, for "she has been paid", was dropped: a balance of 0 says that.

## Lines of totals

Only the last rule was built. The others were weighed on paper.

| Rule | Why, or why not |
|---|---|
| Words | There is no end to them |
| The sum of any run of rows above | In a long file of round balances, most large ones are such a sum by chance |
| The sum since the start, the last total or an empty line | 100, 200 and 300 are three members |
| **The same, if the sum is at least 20 times the greatest common divisor of its parts** | Chosen. 50 and 50 make 2 steps, and 123.45 and 67.80 make 1,275 |

The sum of all the other rows is held even if it is round, once three of them have money. So is a sum that is called a total, or whose number counts its rows, and the largest balance if it is called a total. Blocks are read downwards and upwards, with and without debts.

`go test ./internal/sheet/roll -v -run SeldomHeld` draws 200 ordinary files of 50 rows, of each kind:

| Balances | Files with a row held |
|---|---|
| Exponential about 200.00, in cents | 0 |
| The same, in whole tens | 5 |
| One to four shares of 50.00 | 0 |

A block's sum soon outgrows any one balance, so a longer file has few more. A row that has been funded is never held, since the file must go on listing it.

## Subtotals that prove nothing alone

A tester broke those rules with [a ward of one member](bugs/one-small-ward-hid-every-later-total.md).

| Option | Why, or why not |
|---|---|
| End the block at every row that equals it | Weighed on paper. In 50, 50, 100, the second row would end it, and the true subtotal would be lost |
| **Read on in both ways** | Chosen. A later sum that is unlikely picks the reading, and its earlier subtotals are held too |

Round subtotals in a row multiply their odds, each by its steps less one, and are held at 20. A sum that has come before counts for nothing, so 50, 50, 100 may repeat for ever.
A sum may be off by the square root of its rows, in least units, if it is 400 times the width of that error. The same test now holds a row in 0, 8 and 1 files of 200, and in 4 where most members have 50.00.

## Plain text

Package `plain` composes letters, folds widths, dashes and digits, and drops invisible marks, with `golang.org/x/text`. NFKC was not used, since it makes 122 of 12².

Three stored things were made from typed text, and none goes through it:

| Stored | What keeps its meaning |
|---|---|
| A run's name | Its folding is frozen. Two runs whose plain forms are alike hold each other's rows |
| The key of a member number | Only a number whose digits are all of one other script is rewritten. No roll could open one before |
| A mandate's name | Clients look for [the spelling that it has](bugs/a-lowered-mandate-left-its-twin-in-force.md) |

So no rule of the ledger changed, and no level is needed.

A roll and a payroll were also saved in 63 and 60 ways, as spreadsheets and people do. None was misread. Both refuse a column that they would not use, and amounts with exponents.

## At 300,000 rows

`go test ./internal/sheet/roll -run XXX -bench Read -benchtime 1x`, three times each in turn, on four cores of an AMD EPYC that other work was overloading. The figures are the process's CPU seconds.

| Reading | Before | After |
|---|---|---|
| A roll | 6.6, 7.0, 6.7 | 6.4, 5.8, 6.1 |
| A payroll | 6.8, 6.5, 7.0 | 5.9, 5.3, 5.3 |

The new checks cost about a second. Dropping the patterns that stripped carriage returns and separators gained a little more.

Whole commands ran once against `islandline demo --regions 1`, under a load of four times the machine's cores. So these show only that each ends, and cannot be compared with [earlier ones](roll.md).

| Seconds | Preview | Open | Preview again | Fund | Approve | List | A payroll's preview |
|---|---|---|---|---|---|---|---|
| Before | 11 | 117 | 9 | 14 | 68 | 42 | 51 |
| After | 8 | 153 | 29 | 21 | 53 | 28 | 43 |
