# A captured peer's bare word was drafted as proved

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAPeerCannotTakeBackWhatItPaidOnItsOwnWord`, `audit.TestAPeerCannotHaveAnythingCreditedOnItsOwnWord`, `audit.TestARegionThatForgotNothingIsNeverCorrected`, `audit.TestNobodyIsChargedUntilTheRegionThatForkedIsRestarted`

## How it showed

A captured region said in its confirmation that it had refunded a payment, and `corrections` drafted a charge on the payee. It listed an
export that it had never made, and a million was credited, past a cap of 500, in a region that had forgotten nothing.

## What caused it

Only a charge on a payer was checked against the region's own signature. And a region that had not been robbed was taken to have forgotten,
whether or not it had ever lost its books.

## How it was fixed

A confirmation now carries the other region's signed outcomes, each with the exports that it decides. A credit or a charge on a payee is
proved only if such an outcome covers that very export. What is asked of a region that has been neither restored nor robbed is listed as
disputed, and is never drafted, even with `--unproved`.

## What it cost

Confirmations are about twice as large. A credit whose receipt was signed by keys that have since been rotated and made void needs
`--unproved`.
