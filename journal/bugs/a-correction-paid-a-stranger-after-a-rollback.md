# After a rollback, a correction paid or charged a stranger

- Kind: wrong answer
- State: fixed
- Test: `audit.TestARollbackGivesNoStrangerWhatWasPaidToAForgottenMember`, `audit.TestARollbackChargesNoStrangerForWhatAForgottenMemberSent`

## How it showed

A region went back to an older state without `backup restore`, and opened an account before the trustees restarted it. That account had the
number of one that it had forgotten. A correction gave it the other's money, or charged it for what the other had sent.

## What caused it

Corrections name a member's account by its number alone, and the region had [given that out again](rollback-gives-out-a-number-again.md).

## How it was fixed

A region that goes back sees an outage that is longer than all which its forgotten history had after the copy. Each account now keeps how long the region had
been off in all when it was opened, and the forgotten history's own checkpoint, which proves the correction, gives the same figure. An account with a
higher one is passed by. The treasury stands in, and the deep audit lists what it took in as unclaimed.

## What it cost

A correction has one more field, and an account 8 more bytes of memory. A member who enrolled again and got the same number must claim from the treasurer.
