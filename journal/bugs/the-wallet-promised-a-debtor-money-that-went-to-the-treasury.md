# The wallet promised a debtor money that went to the treasury

- Kind: wrong answer
- State: fixed
- Test: `web.TestAPaymentToAnotherIslandWaitsThenArrivesOrReturns`, `web.TestAPurseIsSpentAtAForeignTillWhileHomeIsDown`

## How it showed

By reading every page and command for what it says to an account that owes the treasury. The page of a returned payment said "The money is back in your balance",
and the form for a purse said that a load could be spent once it had arrived. For a debtor neither is so. Balances, histories, statements and the till were right.

## What caused it

Whatever a debtor is given [repays the debt at once](a-debt-to-the-treasury-is-never-collected.md), and both sentences took a credit to stay.

## How it was fixed

They now say what holds for every account: that the money came back to the account, and that what the purse holds can be spent. The history shows each repayment on the line after.
The test pins the words, and has no debt in its story. No command gives the size of a debt, and none says that there is none.

## What it cost

Nothing.
