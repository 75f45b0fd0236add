# A revoked key writes to the log for nothing

- Kind: security
- State: fixed
- Test: `node.TestARevokedKeyCannotWriteToTheLogAndStillGetsItsReceipts`, `node.TestARetryUnderARevokedKeyIsUnknownToANodeWithoutItsReceipt`, `ingress.TestOneLongOrderThatAnyoneCouldSendBeginsASiege`

## How it showed

A revoked key sent long payrolls one after another. The log carried and rejected each, though one was more than the account's whole budget.

## What caused it

A key that was once good must reach the log, since its order may be a retry. A rejection is charged to nobody, as anyone could have sent it. The siege of a payer begins only at 256 such orders in a second, or a megabyte at once.

## How it was fixed

Such an order no longer goes to the log. The node catches up, checks the signature, and looks for the receipt: a retry gets it, and anything else is rejected. The same holds for a former officer, and for a purse
that is in doubt. Other wasted orders, such as copies, now count towards a siege by their size, so one long payroll begins it.

At first a node that lacked the volume with the receipt answered `busy`, for a payment that had been made. A review found that. It now says `unknown`, as it does by way of the log,
and so it does for a payer who is besieged or over budget.

## What it cost

An employer whose long payroll is sent twice has its orders checked singly, for ten seconds, at the node that took the copy.
