# A quiet account's webhooks need the archive

- Kind: crash or hang
- State: fixed
- Test: `api.TestWithTheArchiveOutOfReachAQuietShopHearsOfANewPayment`, `webhook.TestALineThatIsOutOfReachIsKnownByTheBalanceThatItLeft`

## How it showed

A shop's last line was archived, and [the archive](../archive.md) was taken away. The shop was paid again, and got no webhook.

## What caused it

At its start, and about once a minute, the forwarder reads the last line that it sent, to learn whether a restore has forgotten it. It sends nothing until that read succeeds.

## How it was fixed

It asks for that line and the next with `in_reach`, so the node says at once what it cannot read. If the line is out of reach, the forwarder compares the balance that it left: that follows from the next line, or from the account if there is none.
To trust a saved cursor instead would have missed a rollback that keeps the history's name, and would have been stuck again after any restore.

## What it cost

After a restore, the balance [is no longer trusted](a-webhook-was-dropped-for-another-of-the-same-sum.md). After a rollback that keeps the history's name, a forgotten line goes unnoticed if others of the same number and sum have replaced it, and have themselves gone out of reach before the forwarder looks. The shop's balance is then still what it was told.
A line that was never sent still waits for its volume, since none is ever dropped.
