# A cure of the other purse's region had a member repaid what she still had

- Kind: lost data
- State: fixed
- Test: `audit.TestAMemberWhoWorksWithAThiefGainsNothing`

## How it showed

An independent review of [a fix](a-theft-into-her-other-purse-was-repaid.md) found it. A thief's key paid 60 from Ada's purse on Holm to her own on a third island.
That island was cured of stolen keys too. The cooperative repaid the 60 unasked, and she had it twice.

## What caused it

An outcome that a thief may have signed was taken for false, though it may as well be true.

## How it was fixed

A theft that includes such a payment is doubtful. Its repayment is left to the trustees, who can look at the other purse.

## What it cost

A member whose money did go to a stranger, under such an outcome, is repaid only with `--unproved`.
