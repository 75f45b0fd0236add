# A request about a mistake matched the wrong payment

- Kind: wrong answer
- State: fixed
- Test: `payback.TestARequestAndARefundEachFindTheirOwnOfTwoEqualRows`, `payback.TestARefundThatACorrectionCreditedCounts`, `web.TestRefundsCountAgainstTheRowThatIsAskedBack`

## How it showed

A model acting as a tester found it. A request for the first of two equal payroll rows was taken for the second. One for a payment 170 days old was listed. A payment that had been refunded, by its payee or by a correction, could be asked back whole.

## What caused it

A payment was named by its order alone. The command line never compared the two dates. A refund's line did not say what it gave back, so each program guessed from memos.

## How it was fixed

[The API says what a line means](../meaning-of-a-line.md). A name counts the equal rows that follow, and a request counts only within 90 days of its payment.

## What it cost

An older wallet does not show a request for any but the last of several equal rows.
