# Home declines a revocation once its signer is confined

- Kind: lost data
- State: fixed
- Test: `ledger.TestHomeObeysAReportWhoseSignerHasBeenConfinedSince`

## How it showed

A tester, which was a model, had a phone revoke a stolen tablet at a purse, and then confine itself at home before the report came. Home declined, and the tablet emptied the account.

## What caused it

A revoked key kept a say over the keys that it had beside it. A confined one kept none.

## How it was fixed

From level 5 a confinement records those keys too.

## What it cost

Home cannot tell which came first. So a key that was confined only after it was added can revoke older keys at a purse that has yet to hear, and home now obeys. A key that is added confined never can.
