# A cancel that awaited a volume was dropped, and its payment credited

- Kind: wrong answer
- State: fixed
- Test: `node.TestACancelThatWasLeftOutWinsThoughTheCapIsLiftedBeforeItsVolumeIsBack`, `courier.TestALinkOffersACancelThatWasLeftOutAgainAndCarriesExportsMeanwhile`, `drive.TestACancelThatNeedsALostVolumeIsSkippedAndKeepsNoExportOnTheDrive`

## How it showed

A tester cancelled a payment that waited under Skerry's cap, in a volume out of reach. Skerry got the cancel. The volume was refilled, the cap was lifted, and the payment was credited.
By drive, `courier unload` exited 0, so nobody unloaded it again. No money was made or lost.

## What caused it

The fix for [a lost volume that stopped all trade](a-lost-volume-stopped-all-trade-with-a-neighbour.md) left the request out, and gave its parcel a clean receipt. So the link never sent it again. The node kept nothing of it, and `Release` did not wait.

## How it was fixed

The parcel is counted as skipped. `unload` exits 1, and says to unload again. A link offers it again, and a relay keeps it. No other cargo waits for it.
The node also keeps the parcel in memory, and takes it in once the volume is back. The leader does so after it has the exhibits for a `Release`, and before it proposes them.

## What it cost

Each new offer costs entries of the log that change nothing, in the end once in ten minutes. An unload's JSON may have one more field, `unanswered`. Receipts have the format that they had.
A node keeps at most 16 such slices of a source. [A gap remains](a-cancel-that-awaits-a-volume-is-known-to-one-node.md).
