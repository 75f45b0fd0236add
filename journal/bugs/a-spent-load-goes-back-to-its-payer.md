# A load that a forgotten purse had spent went back to its payer

- Kind: lost data
- State: fixed
- Test: `audit.TestALoadThatAForgottenPurseSpentIsNotGivenBackToo`, `audit.TestJustWhatAPurseOwesIsTakenFromItsLoadOnce`, `audit.TestTrusteesWhoBelieveInADebtAreAskedForNoMoreThanCameBack`, `audit.TestNoLoadIsChargedUnaskedForARegionThatHasLostNoHistory`, `cli.TestAPursesDebtIsChargedAtHomeOnlyWhenThatIsAskedFor`

## How it showed

Ada loaded 40 into a purse on Holm, and paid 30 of it to Ben at home. Holm was restored from an older backup before Skerry had heard that
the load arrived. Ada got all 40 back, Ben kept his 30, and Holm's treasury paid for it.

## What caused it

Nobody remembered that the load was credited, so it was refunded as stranded. The payment was charged to the purse, which was empty. The debt
was the purse's, and the refund landed in another region.

## How it was fixed

A confirmation says what each purse owes. `corrections --spent-loads` drafts a charge of the home account for that much, out of the loads that came
back from the history that was lost, and the next correction at the purse's region credits it. Both are the trustees' orders, and each is booked once.
An earlier fix, which needed no trustees, [was worse than the bug](a-peers-word-took-money-from-a-home-account.md).

## What it cost

A field in confirmations, a new remedy, and one more step in the runbook. It waits until every region has confirmed its trade with the restored one.
