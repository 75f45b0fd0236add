# A return was checked only as its screen opened

- Kind: lost data
- State: fixed
- Test: `web.TestAReturnIsCheckedAgainAsItIsSent`, `web.TestATreasurersReturnIsCheckedAgainAsItIsSent`

## How it showed

A tester, which was a model, opened a request to return 30.00, paid the asker 10.00 in another tab, and pressed *Return it*. 40.00 went, with no warning.

## What caused it

The wallet and the console looked for repayments as they drew the screen, and not when the money moved.

## How it was fixed

Both read everything again at the press. If anything that the choice rested on has changed, nothing is sent, and the wallet shows the new state. An account that could not be read is said to be so, and is not waited for again, so it never blocks her.

## What it cost

One more read of each account's recent history before a return. A payment in the second between that read and the order is still not seen.
