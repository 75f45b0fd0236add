# A forger joins an honest sender's line

- Kind: security
- State: open
- Test: `node.TestBatchesThatBeginWithAForgeryDoNotStandInItsVictimsLine`

## How it showed

A member began each of his batches with a forgery in another's name. The victim's own batches then waited behind all of his.

## What caused it

A batch takes its turn as its first order's payer, before any signature is checked. One forgery to a batch is too few to begin a siege. By reading, a slice is likewise screened in the turn of the region that it names.

## What was tried

Nothing. The likely fix is to queue by caller until the signatures are checked.

## Known issue

A forger can make another member's batches of payments, or another region's cargo, wait behind his own or be told "busy". Single payments have a line of their own, and nothing is lost.
