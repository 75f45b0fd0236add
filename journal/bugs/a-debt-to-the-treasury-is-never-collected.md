# A debt to the treasury after a restore is never collected

- Kind: wrong answer
- State: open
- Test: `audit.TestAPayerWhoSpentAheadOfACorrectionRepaysTheTreasury`, `audit.TestADebtToTheTreasuryOutlivesARestart`

## How it showed

A restore forgot that Ada had paid 70 abroad. Once the fence was lifted she gave Ben all that she had, the treasury stood in for her
correction, and Ben gave it back. She kept the 70.

In a second story the region was restarted between two regions' corrections. The later one credited Ada in full, and repaid the treasury nothing.

## What caused it

A debt is repaid only out of later corrections and the refunds of stranded exports. It is kept by generation, and so lapses with the next.

## What was tried

Nothing yet. The lapse is deliberate: a treasurer may have collected the debt by hand, and it must not be taken twice. To keep debts, or take
them out of any income, first needs an order that writes one off.

## Known issue

Once a restored region is reopened, members can spend money that a later correction would have taken back, and the treasury then pays in their
place. Its history names each such account. The treasurer must collect whatever later corrections and refunds do not repay, and after another restart they repay nothing.
