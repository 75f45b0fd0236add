# A purse takes a key that was revoked first

- Kind: lost data
- State: fixed
- Test: `ledger.TestAPurseKeepsAndReportsTheRevocationOfAKeyThatItDoesNotKnow`

## How it showed

A tester, which was a model, revoked a phone at a purse before the drive that told of it was unloaded. The command said "Revoked". The drive then gave the purse the key, and it spent there and at home.

## What caused it

A purse refused a key that it did not know, and kept and reported nothing. Home declined a report of a key that it lacked, or that only read.

## How it was fixed

From level 5 the purse reports it all the same, which bars the key there. Home revokes it, or bars it if it never had it. The answer is still `unknown_key`, as at home.

## What it cost

A refused revocation writes a control record, within its account's budget.
