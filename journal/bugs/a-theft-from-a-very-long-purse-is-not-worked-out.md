# A theft from a very long purse was not worked out

- Kind: lost data
- State: fixed
- Test: `released.TestBooksFromBeforeLevel3GoOnAsTheyDidUnderTheRelease`

## How it showed

Ada's purse had more than 65,536 lines. A thief with her region's keys spent her 60 from it. After the cure, `corrections` named the purse, and drafted no repayment.
Nor would it have taken forged money back from that purse. A thief can make any purse that long.

## What caused it

What he spent is found by reading the purse's history while three nodes sign one page, and that reading must be bounded.

## How it was fixed

What he spent, less what corrections have spared, is a sum over lines. A long history is now summed in stretches of 65,536 lines, each on a signed page of its own, and
`corrections` adds them up. The purse's forged credits are spared up to that sum, and one correction of the purse itself gives or takes any difference.
No page reads more than before, so [a thief still cannot keep one from being signed](a-long-purse-kept-a-confirmation-from-being-made.md). What a purse pays to itself no longer counts as spent.

## What it cost

Two fields in confirmations, and a parameter of their route. `confirm` takes a page more for every 65,536 lines that such a purse had by the cure; `--skip-long-purses` leaves those for later.
The repayment of a long purse always needs `--unproved`. If the purse has refunded a forged payment, or has a payment at sea, it takes a second round, and any forged money stays in it until then.

The rule of level 1 and its own tests are in 82d4b407, which is bundled. Today only the books that it left are tested. See [one rule set](../one-rule-set.md).
