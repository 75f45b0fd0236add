# Review: stops by forgotten loads, and vouched outages

Attacked as a thief with a stolen phone, and as an honest member after a restore.

## Found

- The correction of a forgotten load [told the purse a revoked key](../bugs/restore-revives-a-key-that-a-new-purse-never-had.md), and the thief emptied it before the next record. Fixed.
- After a rollback with no fence, a stop does not trust a key given before the trustees' restart. That recorded cost stands. A test now shows that the member loses no money, and is recovered.

## What held

True certificates under retired keys were taken at every checkpoint size, after 1 to 19 payments between outages. One that lists 16 outages waits if its checkpoint is beyond what is vouched for, as recorded.

By reading alone: no order can name a later generation to have its key spared. Every replica learns at the same entry that time went back, and from then on no repayment of a theft there is
proved, for good. Nothing was found in a wallet's repeated removals, the caps signed again, a drive's skip rule or a machine's number.

## Changed tests

| Test | Verdict |
|---|---|
| The audit may pass a change to a stop's `OpenedBefore` | Sound. It goes from 0 to 1 for an account opened with no downtime, so the stop does the same. |
| The adversary forgives a purse's debt | The story was wrong. A correction charged 33 to a purse that held 6, and the treasury paid the other 27. The deep audit works out each debt for itself. |
| It skips a trip if the treasury cannot forgive | Less strict, since that member then tried nothing there. The trustees now issue the sum, and no trip is skipped. |
| The seed that failed is in the suite | Other changes have moved its story, and it leaves no debt now. So no fixed seed reaches the forgiving, which was checked on the code that the seed failed with. |
