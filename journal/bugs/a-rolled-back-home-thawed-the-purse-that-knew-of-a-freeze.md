# A freeze was lost, if the home that forgot it spoke before the confirmation was made

- Kind: lost data
- State: fixed
- Test: `audit.TestAFreezeOutlastsTheWordOfAHomeThatHasLostIt`

## How it showed

Ada's account was frozen, and Holm was told. Skerry was rolled back and restarted. Cargo reached Holm before it confirmed, and no stop was drafted. She spent everything.

## What caused it

With no fence, home restates its purses at once. It said that the account was open, and the purse kept no trace of the freeze.

## How it was fixed

A purse that is thawed by home's first word after a loss remembers that, until home tells of a freeze again. Its confirmation lists the freeze meanwhile.

## What it cost

A flag in an account's row. An account whose true thaw had not reached the purse before the loss is frozen once more, whenever the confirmation is made.
After a rollback the purse can still be spent until the stop is booked, as the account can.
