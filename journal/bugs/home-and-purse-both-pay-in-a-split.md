# In a split, a member who went past the warning paid one sale from home and from a purse

- Kind: wrong answer
- State: fixed
- Test: `web.TestASaleThatAPursePaysPastTheWarningIsPaidOnce`, `ledger.TestHomesPaymentComesBackIfAPursePaidTheSaleDuringASplit`, `ledger.TestAPurseCannotPayASaleThatHomesPaymentHasReached`, `ledger.TestOnlyTheSameMembersFullPaymentKeepsASaleFromBeingPaid`, `ledger.TestAPaymentThatWaitsUnderACapHasNotPaidASale`

## How it showed

One device paid a code from home. Another could not reach home, was warned of that, and paid the same code from the purse.

## What caused it

The two accounts are in two ledgers, and neither knows the other's ids. [Using up the other's id](home-and-purse-pay-in-the-same-moment.md) works only while both answer.

## How it was fixed

Both payments end in the payee's ledger. A sale's ids now begin with the sale's name, and an export carries it. That ledger notes each sale that a visitor's purse or an import has paid,
by the member's home address, the payee and the amount. It refuses a purse's second payment, and sends back home's.

## What it cost

A field in an export, a verdict, a refusal and a table. Each sale that a visitor pays leaves a row of the hot state for good, and its import takes more work than a plain one.
Money that home sent second is gone until cargo has been both ways.
