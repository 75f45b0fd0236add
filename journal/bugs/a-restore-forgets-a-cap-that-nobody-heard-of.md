# A restore forgets a cap, if no statement brings it back before the region reopens

- Kind: security
- State: fixed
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

A cap that the backup does know counts as full until it is set again. That does nothing for a peer that had none.

## Why no fix is possible

A region must take a cap while it is cut off, and act on it at once, since the next boat may bring a captured region's cargo. So it may answer one that is
only on its own disks, and then lose those. Take two histories that differ only in whether the trustees capped Skerry after the backup. The backup and every other
region are the same in both. So are the orders that reopen Holm, if those who sign them have no record of the cap. In one history Ada's 100 must wait. In the other it is an honest
payment, and must be credited. No rule can tell them apart.

Holm could take nothing from a peer until its trustees had stated a cap, or that there is none. That only moves the question: trustees with no record
say "none" in both histories, and Holm takes the 100. To refuse that answer is to let no restored region trade without a cap again, and any cap above 50 fails too.
Nor does it help to put caps in the charter, since an amendment that has not left the island is lost with the same disks and machines.

So only a record outside the lost disks can help. There are two, a statement that has left and a signer's machine, and both are used.

## How it was fixed

At level 2 the reconciliation that lifts a fence [states every cap](../caps.md), and one that states none is rejected. The restored books no longer decide.
The argument above still holds for trustees who have no record of their own order. They now see what they state, and a region that they leave out has the charter's cap, not none.

## What it cost

The trustees must keep a list of the caps on single pairs.
