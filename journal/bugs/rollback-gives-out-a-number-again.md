# A region that is rolled back with no fence gives out an account number again

- Kind: wrong answer
- State: open
- Test: `audit.TestAPaymentToAForgottenMembersAddressReachesNoStranger`

## How it showed

A region went back to an older state without `backup restore`, and opened an account before the trustees restarted it. That account had the
number of one that it had forgotten, and was credited with a payment that had been at sea for the other.

## What caused it

Numbers are given out in order, and move to a new range only with a new generation. To a region that went back, that looks like any power cut.

## What was tried

Accounts now keep how long the region had been off when they were opened, and [corrections pass a stranger by](a-correction-paid-a-stranger-after-a-rollback.md).
That needs the forgotten history's own signature, and a rollback that showed as an outage. This test still fails with it: a payment that arrives afterwards has only
the number. A new range of numbers after each outage would close it, but an address has room for some 400 ranges in a region's life, and both histories could choose the same.
That needs longer addresses, which were not built.

## Known issue

If all of a region's disks are put back to an older state without `backup restore`, a new member can be given the address of one that was
forgotten, and then gets what is later paid to that address. After a fork, check each account that was opened since.
