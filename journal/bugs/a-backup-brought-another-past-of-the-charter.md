# A backup brought another past of the charter

- Kind: security
- State: fixed
- Test: `node.TestABackupWhoseCharterCameByAnotherRouteIsRestoredOnlyAfterAMend`, `charter.TestAnotherRouteCannotExcuseItselfByAMend`

## How it showed

In an independent review. Former trustees signed rival amendments that appointed a thief and dismissed him again, and so came to the true charter's hash. A backup that held them was restored, and their past became the region's.

## What caused it

A restore compared only hashes. Those leave out the route, so that a fork can be mended.

## How it was fixed

A restore also compares the amendments, and takes one that differs only if [a mend names it](a-mend-excuses-any-earlier-route.md).

## What it cost

A region whose homes and backup are on different branches of a fork cannot be restored until the homes have the mend, or the backup's own amendments.
