# A load that a forgotten purse had spent goes back to its payer

- Kind: lost data
- State: open
- Test: `audit.TestALoadThatAForgottenPurseSpentIsNotGivenBackToo`

## How it showed

Ada loaded 40 into a purse on Holm, and paid 30 of it to Ben at home. Holm was restored from an older backup before Skerry had heard that
the load arrived. Ada got all 40 back, Ben kept his 30, and Holm's treasury paid for it.

## What caused it

Nobody remembers that the load was credited, so it is refunded as stranded. The payment is charged to the purse, which is empty. The debt
is the purse's, and the refund lands in another region.

## What was tried

Nothing yet. The debt could be charged to the purse's home account, but that needs a new kind of correction or of control record.

## Known issue

After a region is restored from a backup, a visitor may get back a load that they had already spent, at the cost of that region's treasury.
The treasury's history names the purse, and the treasurer must ask its holder for the money.
