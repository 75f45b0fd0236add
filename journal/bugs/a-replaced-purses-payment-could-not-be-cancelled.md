# A replaced purse's payment could not be seen or cancelled

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestAPurseCancelsWhatTheOneBeforeItSent`, `cli.TestScripts`

## How it showed

A model acting as a tester found it. A purse had 40.00 on its way to an island that was cut off, and a load replaced the purse.
`pending` said that nothing was on its way, `cancel` was refused, and the payee got the money.

## What caused it

Only the account that made an export could list or cancel it, and a retired purse has no keys.

## How it was fixed

From level 3 the current purse may cancel what a retired one sent, by a key that spends the first and [may read the second](a-retired-purses-history-was-shut-to-its-owner.md). The money returns to the old purse, which sends it home.
`pending` and `export` cover the replaced purses, and `balance` names them. The script is `replaced_purse`.

## What it cost

One rule in the ledger and the deep audit, and one more read for `pending` of a purse. [A key that only the new purse has](a-newer-key-cannot-read-a-replaced-purse.md) can do none of this.
