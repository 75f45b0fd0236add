# A revoked key writes to the log for nothing

- Kind: security
- State: open
- Test: `node.TestARevokedKeyCannotWriteToTheLogWithoutEnd`

## How it showed

A revoked key sent long payrolls one after another. The log carried and rejected each, though one was more than the account's whole budget.

## What caused it

A key that was once good must reach the log, since its order may be a retry. A rejection is charged to nobody, as anyone could have sent it. The siege of a payer begins only at 256 such orders in a second, or a megabyte at once.

## What was tried

Nothing beyond the siege. Rejections could be charged to the revoked key itself, which would hold up no living one.

## Known issue

A thief whose key has been revoked can still make a region work on orders that it then rejects. He can spend nothing and nothing is kept, but he can slow others.
