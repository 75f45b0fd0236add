# A region that is rolled back with no fence gives out an account number again

- Kind: wrong answer
- State: open
- Test: `audit.TestAPaymentToAForgottenMembersAddressReachesNoStranger`, `audit.TestAnUnprovedCorrectionPaysNoStranger`

## How it showed

A region went back to an older state without `backup restore`, and opened an account before the trustees restarted it. That account had the
number of one that it had forgotten, and was credited with a payment that had been at sea for the other.

## What caused it

Numbers are given out in order, and move to a new range only with a new generation. To a region that went back, that looks like any power cut.

## What was tried

Accounts now keep how long the region had been off when they were opened, and [corrections pass a stranger by](a-correction-paid-a-stranger-after-a-rollback.md).
That needs the forgotten history's own signature, and a rollback that showed as an outage. This test still fails with it: a payment that arrives afterwards has only
the number. So has a correction that is unproved, as when the payer's region has lost the signature in a restore of its own.

A new range of numbers after each outage was built in two ways, and each passes the first test.

- By the count of outages. If the forgotten history also had a power cut, both choose the same range, and the stranger again held Eve's 7.
- By the minutes that the region has been off in all, which two such histories do not share. That passed the case above too.

But an address has room for 429 ranges. With either, the 430th power cut of a minute left the region refusing every new account with `overflow`, for ever. By minutes, one
outage of a night would do that. Both were taken out. What is left is a longer address, with a random part drawn at each opening. That changes every format that
names an account, and was not built.

## Known issue

If all of a region's disks are put back to an older state without `backup restore`, a new member can be given the address of one that was
forgotten, and then gets what is later paid to that address, or what an unproved correction brings for it. After a fork, check each account that was opened since.
