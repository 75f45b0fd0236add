# After a restore, webhooks wait for a lost volume

- Kind: crash or hang
- State: open
- Test: `webhook.TestAShopHearsOfAPaymentAfterARestoreThoughItsLastLineIsLost`

## How it showed

It is what remains of [a quiet account's need of the archive](a-quiet-accounts-webhooks-need-the-archive.md). The test shows it against a stand-in for the ledger.

## What caused it

In a new history, the forwarder must read its last line once more, to learn whether that was forgotten.

## What was tried

Going by the line's balance alone took another payment of the same sum for it, and dropped that one's webhook.

## Known issue

After a restore or a restart of the region's streams, a shop's webhooks wait until the last line that was sent can be read. If its volume is lost, they wait for ever.
