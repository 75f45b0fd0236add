# Webhooks wait for a lost volume

- Kind: crash or hang
- State: open
- Test: `webhook.TestAShopHearsOfAPaymentThoughItsLastLineIsLost`

## How it showed

A shop's last line was in a volume that no node could read. The shop was paid again, and got no webhook. The test shows it against a stand-in for the ledger.

## What caused it

At its start, and about once a minute, the forwarder reads the last line that it sent, to learn whether a restore has forgotten it. It sends nothing until that read succeeds.

## What was tried

For [the archive](../archive.md), the line was known by the balance that it left. After a restore or a rollback that took another payment of the same sum for it, and dropped that one's webhook. To wait is the lesser harm.

## Known issue

A shop's webhooks wait until the last line that was sent can be read. If every node and every backup has lost its volume, they wait for ever.
