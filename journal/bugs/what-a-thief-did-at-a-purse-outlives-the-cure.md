# What a thief did at a purse outlives the cure

- Kind: lost data
- State: fixed
- Test: `released.TestBooksFromBeforeLevel3GoOnAsTheyDidUnderTheRelease`, `audit.TestNoCureBringsBackAKeyThatItsOwnerRevokedAtAPurse`

## How it showed

With three stolen checkpoint keys, a thief gave Ada's purse a key of his own. In one story he revoked hers with it, and she was still locked out
after the cure. In another he paid the purse to an accomplice, and `corrections` did not list that.

## What caused it

The cure undoes what the stolen keys signed. These were ordinary orders, by a key that the purse then held. Confirmations cover only what crossed between regions.

## How it was fixed

After a cure, home lists every key that each account with a purse has ever had. A key that is not among them was the thief's. Its revocations are undone
when the list arrives, and `corrections` drafts the repayment of what it spent. That is left to the trustees' judgement if the purse was paid after he began,
since he could have sent one sum round many times, or if home has ever lost part of its books.

## What it cost

A new control record, and two new remedies. The cooperative bears what the thief spent.

The rule of level 1 and its own tests are in 82d4b407, which is bundled. Today only the books that it left are tested. See [one rule set](../one-rule-set.md).
