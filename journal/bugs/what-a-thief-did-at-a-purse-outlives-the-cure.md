# What a thief did at a purse outlives the cure

- Kind: lost data
- State: open
- Test: `ledger.TestTheCureGivesBackAKeyThatAThiefRevokedAtAPurse`, `ledger.TestCorrectionsGiveBackWhatAThiefSpentOfAPurse`

## How it showed

With three stolen checkpoint keys, a thief gave Ada's purse a key of his own. In one story he revoked hers with it, and she was still locked out
after the cure. In another he paid the purse to an accomplice, and `corrections` did not list that.

## What caused it

The cure undoes what the stolen keys signed. These were ordinary orders, by a key that the purse then held. Confirmations cover only what crossed between regions.

## What was tried

Nothing yet. A revocation would have to remember the key that made it, and be undone if home's new word never knew that key. But a member's
own key that was since revoked looks the same, and to undo its revocations could revive a stolen phone.

## Known issue

A thief with three of a region's checkpoint keys can spend its members' purses abroad, and lock their owners out. After the cure the trustees
must find that in each purse's history and repay it with `reconcile --corrections`, and the owner must add a new device at home.
