# An address with one digit too many was said to have the wrong form

- Kind: wrong answer
- State: fixed
- Test: `charter.TestADigitTooManyInALongAddressIsCalledATypo`, `web.TestAMemberEnrolsPaysAndReadsHistory`

## How it showed
In a full run of the tests, the wallet told a member that `skerry-11501677979-dsvm` "does not look like region-number-check", though it does. Nothing was paid.

## What caused it
Numbers are now [drawn](rollback-gives-out-a-number-again.md), and most have ten digits. One more does not fit in 32 bits, and that was taken for a wrong form.

## How it was fixed
Such an address is said to have a typo, like any other whose check fails.

## What it cost
Nothing.
