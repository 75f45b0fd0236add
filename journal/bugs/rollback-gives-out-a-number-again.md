# A region that was rolled back with no fence gave out an account number again

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAPaymentToAForgottenMembersAddressReachesNoStranger`, `audit.TestAnUnprovedCorrectionPaysNoStranger`, `ledger.TestARollbackThatShowsNoOutageGivesOutNoNumberAgain`, `ledger.TestARegionOpensAccountsAfterAnyNumberOfPowerCuts`

## How it showed

A region went back to an older state without `backup restore`, and opened an account before the trustees restarted it. That account had the
number of one that it had forgotten, and was credited with a payment that had been at sea for the other.

## What caused it

Numbers were given out in order, and moved to a new range only with a new generation. To a region that went back, that looks like any power cut.

## How it was fixed

Each opening draws its number at random, by a keyed hash of the time and of whom it is for. Nothing is used up but the number itself, and no outage need be seen. Each
generation draws from a range of its own, so after a restore or a restart by the trustees no number comes again, for certain. At first,
a region's first day was [left out](a-first-day-rollback-gives-out-a-number-again.md).

A chance remains. A forgotten address goes to a stranger with probability m / N, where m accounts are opened between the rollback and the trustees' restart. N is 659 million in a region's first
generation, 439 million in its second, 63 million in its eleventh and 1.2 million in its hundredth. With 100 accounts forgotten and 1,000 opened, the chance that any is shared is one in 6,600 in the first generation.
A proved correction [passes even that stranger by](a-correction-paid-a-stranger-after-a-rollback.md). If a range is so crowded that 64 draws find no room, the numbers are given in order.

Two earlier attempts spent a whole range of ten million on each outage, and so refused every new account after the 430th power cut.

## What it cost

Addresses have ten digits, and take up to 32 bits in a slice's columns. Such an account has one more row, and is found in memory by a binary search. Accounts' rows are filed by slot, so the store's format changed.
`AccountID.Slot` also says whether the number shows its slot. A region can open accounts in 100 generations, where it had 429.
