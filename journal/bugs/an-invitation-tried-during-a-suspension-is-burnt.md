# An invitation that is tried during a suspension is burnt

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestAnInvitationThatIsTriedDuringASuspensionIsGoodAfterIt`

## How it showed

A tester, which was a model, suspected it from the code. After a reinstatement the invitation was listed as open, and could not be used.

## What caused it

An invitation signs under one id, and the refusal used that up.

## How it was fixed

From level 5 the enrolment is turned away with nothing recorded, if a suspension is all that stands against it.

## What it cost

Its code is `not_entitled`, and no longer `invitation_ended`.
