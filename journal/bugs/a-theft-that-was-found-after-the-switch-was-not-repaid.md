# A theft from a purse was not repaid if it was found after the switch

- Kind: wrong answer
- State: fixed
- Test: `audit.TestATheftFromAPurseOfLevel1ThatIsFoundAfterTheSwitchCanBeMadeGood`

## How it showed

A thief gave a purse his key at level 1, and spent it. The cure came after the switch. The loop ended without a word, and the member bore all that he had spent, forged money included.

## What caused it

Repayments were taken out since an anchored purse needs none. The runbook said to finish such a recovery before the switch, which nobody can do for a theft that is not yet known.

## How it was fixed

For each purse of level 1, what a key has spent since the theft is offered for honouring, unless her home lists that key.

## What it cost

A key that she herself has revoked is offered too, and a trader's refund is not set off. The trustees must ask her. The offer comes only once her home's word has arrived.
