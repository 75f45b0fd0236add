# Statements misnamed a load, and refused true currencies

- Kind: wrong answer
- State: fixed
- Test: `web.TestAStatementTellsAPursesLoadFromAPaymentToItsIslandsTreasury`, `camt.TestACurrencyThatAReaderWouldRefuseOrRoundIsKnown`

## How it showed

Models acting as testers found that the wallet's statement booked a load to the other island's treasury, and that `--currency TZS` was refused as having no decimals.

## What caused it

A load's line names account 0. Currencies came from `golang.org/x/text`, whose table is old and gives the decimals of everyday use.

## How it was fixed

The statement goes by the line's purpose, and says `purse on holm`. Currencies come from `moov-io/iso4217`, which follows the standard's list.

## What it cost

One small dependency.
