# A restore forgets a cap, if no statement brings it back before the region reopens

- Kind: security
- State: open
- Test: `audit.TestACapThatNoOtherRegionHeardOfStillHolds`

## How it showed

The trustees capped what Holm takes from Skerry at 50. Holm was lost before any link or boat had left it, was restored from an older backup, and took 100.

## What caused it

The cap was only on the disks that were lost. So is an issue that was made since the backup.

## What was tried

Caps now [travel in statements](a-restore-forgets-newer-caps.md), and come back with them. That fails in this test, where none left the island. It also
fails if none comes back before the fence is lifted, since the region's next statement replaces it everywhere.

Trustees' machines now [remember the caps that they signed](trustees-lifted-a-fence-without-the-cap-they-had-signed.md), and lift no fence until those are signed again.
That fails if the board or the machine has changed since, if the new cap is signed and never submitted, or if orders are signed by other means, as in this test.

The fence could be kept up until the trustees had stated a cap for every peer. That was not built: with no record, the region could not tell
whether they had stated the lost one.

## Known issue

A region that is restored from a backup forgets the issues made since, and any newer cap that no other region sends back to it while it is fenced.
The trustees must approve them again before they lift the fence. Only a machine on which the cap was signed stops them if they forget.
