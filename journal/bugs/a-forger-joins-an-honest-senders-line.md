# A forger joins an honest sender's line

- Kind: security
- State: fixed
- Test: `ingress.TestBatchesThatBeginWithAForgeryDoNotStandInItsVictimsLine`, `ingress.TestBatchesThatBeginWithACopyDoNotStandInItsVictimsLine`, `ingress.TestSlicesThatOnlyNameARegionDoNotStandInItsLine`

## How it showed

A member began each of his batches with a forgery in another's name. The victim's own batches then waited behind all of his.

## What caused it

A batch takes its turn as its first order's payer, before any signature is checked. One forgery to a batch is too few to begin a siege. By reading, a slice is likewise screened in the turn of the region that it names.

## How it was fixed

Batches, slices and a besieged payer's orders wait for their signatures to be checked in their caller's line, by address. Only then does a large batch wait for the log, as the payer of its first genuine order.
A copy of another's order is genuine too, so callers take turns within a payer's line.

## What it cost

A large batch that then finds no room in time has had its signatures checked for nothing. Callers behind one router share its turns for those checks.
