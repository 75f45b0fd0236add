# A refund hid whether a charge found its purse

- Kind: weak check
- State: fixed
- Test: `audit.TestAPurseOpenedAfterTheBackupAnswersForItsOwnTrade`

## How it showed

In a full run of `make mutants` at ef968b82, the planted bug `recovery-forgotten-purse-not-charged` survived a test that it named.

## What caused it

The story had a refund, whose correction names the purse's home too. So the purse was found even if the charge named only its forgotten number.

## How it was fixed

The story is also told with no refund, and with a purse that does not get its old number again.
The planted bug is caught again.

## What it cost

Nothing.
