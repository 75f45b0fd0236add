# A webhook can be dropped after a rollback, with the archive away

- Kind: wrong answer
- State: open
- Test: `webhook.TestALineThatARollbackReplacedIsNotTakenForItsArchivedSuccessor`

## How it showed

A second reader found it by reading. The test shows it against a stand-in for the ledger.

## What caused it

A line that is out of reach is recognised by the balance that it left. That is trusted only in the history in which the line was read, but a rollback keeps the history's name.

## What was tried

Always waiting for the volume drops nothing, but [stopped a quiet shop's webhooks](a-quiet-accounts-webhooks-need-the-archive.md) whenever the archive was away.

## Known issue

Suppose that a region's machines are rolled back, and a payment of the same sum takes the place of one that was sent. If it is archived and out of reach before the forwarder next looks, the shop hears of neither change.
