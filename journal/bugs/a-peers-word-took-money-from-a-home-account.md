# Another region's word took money from a member's home account

- Kind: lost data
- State: fixed
- Test: `audit.TestARegionThatClaimsADebtTakesNothingWithoutTheTrustees`, `audit.TestNoLoadIsChargedForADebtThatAThirdRegionsConfirmationWillRepay`

## How it showed

The adversary forged a record that said that a purse was in debt, and money left its holder's home account with no order. The adversary's judge was then
loosened to allow that. A review found that it also took money for a debt which a third region's confirmation was about to repay.

## What caused it

The first fix of [a spent load](a-spent-load-goes-back-to-its-payer.md) had home send again, by itself, whatever a purse's region said was owed, up to the loads that had
come back stranded. That right never lapsed, and reached later income. A captured region could use it years after the member had been told that the money was back.

## How it was fixed

The record and its table are gone, and the judge is as it was. Only the trustees' reconciliation at home charges for such a debt.

## What it cost

The debt is collected later, and only if the trustees take the runbook's last step.
