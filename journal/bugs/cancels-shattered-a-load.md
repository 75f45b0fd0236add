# Cancels shattered a drive's load

- Kind: load
- State: fixed
- Test: `courier.TestCancelsThatComeDuringALoadGoWithItAndWinEvenIfTheyAreLost`, `drill.TestCancelsBreakNoLoadIntoCrumbsAndALostOneHoldsOnlyItsExport`

## How it showed

A model acting as a tester loaded 200,000 exports while members cancelled 3,000 a second. 49 parcels became 5,445, and 0.14 s became 9.3.

## What caused it

A load ended a parcel at each export that was cancelled meanwhile. Each extra parcel took time, in which more cancels came.

## How it was fixed

Parcels stay whole, and name the late cancels, which [follow them on the drive](../cancels-at-scale.md).

## What it cost

A second signing, where there were up to three. Below level 4, a drive that fills up before the late cancels has the parcels that name them wait.
