# A cap was filled a second time after a restore

- Kind: security
- State: fixed
- Test: `audit.TestACapThatALostHistoryFilledIsNotFilledAgain`, `audit.TestADeliveryThatIsHeardOfAgainMakesNoRoomAgain`, `audit.TestAfterARestoreACapIsJustFullWhateverWasPending`, `audit.TestUnderANewCapAnExportFromBeforeTheRestoreMakesRoom`

## How it showed

In an independent review. Holm took 50 from Skerry under a cap of 50, and was restored or rolled back. The corrections credited that 50 again, and Holm then took 50 more, though nobody had set a new cap.
A cap that came back in a statement did the same, and a delivery that was heard of a second time made room a second time.

## What caused it

The count of inflow went back with the books, and corrections do not add to it. Nor would that do, since a region may reopen before them.

## How it was fixed

The amendment that leaves a lost history behind counts each cap as full, and so does a cap that is taken back. Exports that were pending then make no room. A region that is rolled back has no such guard until that amendment.

At first the count was put above the cap by all that was pending. `status` then showed 130 under a cap of 50, and when those exports came back, new trade made no room.
Now the count is put at the cap, and until the next cap a stranded export's delivery is not counted. That adds a flag to each peer's row.

## What it cost

After a restore or a fork, imports from a capped region wait until the trustees set that cap again, as the runbook already asks, or until new trade makes room. Until then `status` shows the most that the inflow could have been, and `cap_near` is raised.
