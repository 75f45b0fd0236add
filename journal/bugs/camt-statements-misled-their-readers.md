# camt.053 statements misled their readers in four ways

- Kind: wrong answer
- State: fixed
- Test: `cli.TestAStatementThatFailsPrintsNothing`, `cli.TestAStatementNamesALineBeforeItTidiesTheMemo`, `camt.TestNoTwoEntriesShareAnEndToEndID`, `camt.TestACurrencyThatAReaderWouldRefuseOrRoundIsKnown`

## How it showed

Models acting as testers found them.

1. A purse's load, and a memo with direction isolates, had an `AcctSvcrRef` that was not the webhook's id.
2. A payroll's rows shared one `EndToEndId`, so a reader that skips repeats booked only the first.
3. A statement that failed left its first entries under the full closing balance. Odoo's reader mends unfinished XML.
4. Firefly III's reader refuses a currency that ISO 4217 lacks.

## What caused it

The line was named after its text had been tidied for display. One order makes many lines. Entries were printed as they came. The charter's code is the cooperative's own.

## How it was fixed

1. The line is named as the region gave it.
2. An entry whose id the statement has used takes its own reference. So does any that undoes an export, which may be in an earlier statement. Giving every entry its own was simpler, but would change ids that books already hold.
3. Every format waits in memory, packed, until it is whole. If writing to a file then fails, that part is cut off again.
4. `--currency` names a code that the bookkeeper can spare, and the command says so if the charter's is not registered.

No default serves for the fourth. `XXX` and `XTS` have no minor unit in moneyphp's table, by which that reader parses amounts, so 12.40 would be booked as 12. Any other code is some real money's. The option refuses a code that would be rounded.
That reader is in no registry that we could reach, so this rests on its source. AqBanking reads the statements in `shops.txtar`.

## What it cost

Nothing is printed until all is read. Entries of the first two kinds have new ids, so a period that was imported before must not be imported again. Two payers who choose one order id still share an `EndToEndId` if they are in different statements.
