# A debt to the treasury after a restore was never collected

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAPayerWhoSpentAheadOfACorrectionRepaysTheTreasury`, `audit.TestADebtToTheTreasuryOutlivesARestart`, `audit.TestADebtIsRepaidOnceOutOfEveryKindOfIncome`, `audit.TestATreasurerWritesOffADebtByPayingIt`

## How it showed

A restore forgot that Ada had paid 70 abroad. Once the fence was lifted she gave Ben all that she had, the treasury stood in for her
correction, and Ben gave it back. She kept the 70.

In a second story the region was restarted between two regions' corrections. The later one credited Ada in full, and repaid the treasury nothing.

## What caused it

A debt was repaid only out of later corrections and the refunds of stranded exports. It lapsed with the generation, in case a treasurer had
collected it by hand.

## How it was fixed

A debt never lapses, and is repaid out of whatever the account is given. No order is needed to write one off: the treasurer pays the account
what it owes, and the money comes straight back. The deep audit follows each debt, and finds an account that owes and yet holds money.

## What it cost

The store's format. A debtor can spend nothing until the debt is repaid, even one whose own income was a local payment that the restore forgot.
