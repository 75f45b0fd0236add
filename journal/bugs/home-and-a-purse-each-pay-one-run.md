# An account and its travel purse can each pay the same payroll

- Kind: lost data
- State: open
- Test: `payroll.TestARunThatHomeHasPaidIsNotPaidAgainFromAPurse`

## How it showed

A model acting as a tester foresaw it in the design of [named runs](../payroll-runs.md). A file that is paid at home shows as due at a purse in another region, under the same name.

## What caused it

The two accounts are in different ledgers, and each keeps its own runs.

## What was tried

Nothing was built. Both payments end in the payee's region, which could refuse the second as it does a sale's. [The journal](../payroll-runs.md#the-attack-on-the-design) says what that needs.

## Known issue

Finish a payroll from the account that began it.
