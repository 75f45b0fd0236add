# The corrections after a cure paid a shop's money to the thief

- Kind: wrong answer
- State: fixed
- Test: `audit.TestTheCorrectionsAfterACurePayThePayeeAndNotTheThief`, `audit.TestAThiefCannotHaveAMembersCorrectionPaidToAPurse`

## How it showed

A thief with three of a region's keys forged a receipt for a payment to a shop, and an export which said that the shop's number was his own
purse. The corrections gave him the payment, and the audit was exact.

## What caused it

The tool learned which numbers were purses from every export that a peer had credited, forged ones too.

## How it was fixed

The ledger learns that only from a correction that is carried out, and only of a number that names no account. A forged export is undone at
its destination, and so teaches its source nothing. A receipt signed with keys that were stolen is good for the payment, but what it says of
purses is ignored.

## What it cost

Nothing.
