# A part that was repaid to the payer's other account was returned again

- Kind: lost data
- State: fixed
- Test: `web.TestAPartThatWasRepaidToAPursesHomeIsNotReturnedAgain`, `cli.repaid_by_hand.txtar`

## How it showed

It was a known limit, and a tester, which was a model, showed how easily it is met. A member paid 60.00 from her purse by mistake. The payee repaid 25.00 to her home address, the only one that *Receive* shows, and was then offered the whole 60.00 to return.

## What caused it

Nobody is told whose a purse is, so only a payment of the very same sum was taken to be perhaps the payer's.

## How it was fixed

A region does tell where a purse's holder lives. The pages and `mistake return` ask that of the payer, and of the latest payees, and name any smaller payment to someone from the same island.

To name every smaller payment to another island was considered. If the payer lives elsewhere, that is all of the payee's daily shopping.

## What it cost

Up to eight of the 100 names that a member may ask for at once, at each of her accounts. A payment to another person from the payer's island may be named too. A part is not seen if it went to a purse on a third island, or before eight later payees.
