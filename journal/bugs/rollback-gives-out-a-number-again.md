# A region that is rolled back with no fence gives out an account number again

- Kind: wrong answer
- State: open
- Test: `audit.TestARollbackGivesNoStrangerWhatWasPaidToAForgottenMember`

## How it showed

A region went back to an older state without `backup restore`, and opened an account before the trustees restarted it. That account had the
number of one that it had forgotten, and a correction gave it the other's money.

## What caused it

Numbers are given out in order, and move to a new range only with a new generation. A region that does not know that it went back has no
reason to begin one.

## What was tried

Corrections for purses now go by the purse's home, and so pass the stranger by. A member's account has no name but its number, which is all
that a payer has. To tell the two apart, an address would have to hold something that each history chooses afresh. That changes every
address, and was not tried.

## Known issue

If all of a region's disks are put back to an older state without `backup restore`, a new member can be given the address of one that was
forgotten, and then gets what is paid to it. Before signing the corrections after a fork, check each account that was opened since.
