# A press gave up on a busy region before its order was sent

- Kind: load
- State: fixed
- Test: `web.TestAMemberWhoHasPressedWaitsForABusyRegion`

## How it showed

With the restore stories on one core, three enrolments and one new device ended in "Skerry is not answering just now".

## What caused it

An order waits out a stall of 25 seconds, but the read of the time that comes before it was tried for only four. So was the order that enrols.

## How it was fixed

Both are as patient as a scan.

## What it cost

A page that has yet to learn the time takes 30 seconds, and not eight, to say that a silent region is not answering.
