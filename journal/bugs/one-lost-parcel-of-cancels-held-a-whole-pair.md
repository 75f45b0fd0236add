# One lost parcel of cancels held all of a pair's exports

- Kind: load
- State: fixed
- Test: `courier.TestALostParcelOfControlHoldsOnlyTheExportsThatItCancels`, `courier.TestAnEarlyParcelIsTakenByTheUnloadThatBringsItsControl`, `courier.TestAnEarlyParcelOutlastsARestartAndWaitsForAllTheControlThatIsKnown`, `api.TestDamagedControlHoldsOnlyTheExportThatItsOwnLoadMarked`

## How it showed

A model acting as a tester cancelled 1,000 of 200,000 exports, and unloaded them without their parcel of control. None was credited. Nor were any if the control came far behind them in the same file.

## What caused it

One missing cancel held its whole parcel of 4,096, and a parcel that was early was thrown away.

## How it was fixed

From level 4, a parcel [marks its cancelled exports](../cancels-at-scale.md), and the rest are imported. One without marks is kept until its control comes.

## What it cost

Two or three bytes for each cancel. When control is lost, a parcel is imported in as many slices as it has holes.
