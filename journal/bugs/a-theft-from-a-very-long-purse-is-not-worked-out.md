# A theft from a very long purse is not worked out

- Kind: lost data
- State: open
- Test: `audit.TestATheftFromAVeryLongPurseIsRepaid`

## How it showed

Ada's purse had more than 65,536 lines. A thief with her region's keys spent her 60 from it. After the cure, `corrections` named the purse, and drafted no repayment.
Nor would it have taken forged money back from that purse. A thief can make any purse that long.

## What caused it

What he spent is found by reading the purse's history while three nodes sign one page, and that reading must be bounded.

## What was tried

Reading it all gives the right sum, and was how it first worked. But [a thief could then hold up every correction](a-long-purse-kept-a-confirmation-from-being-made.md)
between the two regions, which is worse. An exact answer needs the ledger to go through the history in steps and keep the sums, or pages that end within a purse. Neither was built.

## Known issue

If a region's keys are stolen, a theft from a travel purse with more than 65,536 lines of history is not repaid by the drafted corrections, and forged money is
left in it. The command names each such purse, and the trustees must work it out from its history and correct it by hand.
