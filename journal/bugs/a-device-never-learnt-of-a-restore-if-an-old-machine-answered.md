# A device never learnt of a restore if an old machine answered its second question

- Kind: wrong answer
- State: fixed
- Test: `web.TestARestoreIsAskedAfterUntilItsAmendmentHasCome`

## How it showed

By reading. A device that meets a new generation fetches the charter, and then the amendments. While old and new machines share a region's names, an old one may give the second.
The device then went on believing the old machines for good, and never stopped them.

## What caused it

It marked the generation as read whatever the list held.

## How it was fixed

A list counts only if it reaches the charter's last amendment. Otherwise the generation stays news, and the next answer has the device ask again.

## What it cost

Two more requests with each answer, until the amendment has come.
