# Webhooks wait for a lost volume

- Kind: crash or hang
- State: fixed
- Test: `webhook.TestAShopHearsOfAPaymentThoughItsLastLineIsLost`, `webhook.TestALineThatCouldNotBeCheckedIsTakenBackIfItsVolumeShowsAnother`

## How it showed

A shop's last line was in a volume that no node could read. The shop was paid again, and got no webhook. The test shows it against a stand-in for the ledger.

## What caused it

At its start, and about once a minute, the forwarder reads the last line that it sent, to learn whether a restore has forgotten it. It sends nothing until that read succeeds.

## What was tried

For [the archive](../archive.md), the line was known by the balance that it left. After a restore or a rollback that took another payment of the same sum for it, and dropped that one's webhook.

## How it was fixed

The forwarder guesses nothing. It notes on its disk that the line is unchecked, and goes on with the next. About once a minute it tries such a line again.
If the volume comes back and shows another line there, all that was sent since is taken back, and sent again in order.

## What it cost

The first webhook after such a line is up to a minute late, and each later try can hold webhooks up for two seconds. After a restore, a shop may hear of a new line before it hears that an unchecked one is forgotten.
A line that was never delivered is still not passed over: webhooks wait for its volume.
