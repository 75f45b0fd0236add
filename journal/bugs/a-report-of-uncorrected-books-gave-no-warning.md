# A report of uncorrected books gave no warning

- Kind: wrong answer
- State: fixed
- Test: `report.TestBooksThatHaveReopenedAreNotSoundUntilTheyAreReconciled`

## How it showed

A tester, which was a model, made a report of a restored region that had reopened, and still awaited its corrections. It was marked sound, and gave a member 50.00 that she had spent.

## What caused it

The report asked only whether the fence was up, and that is lifted before the corrections come.

## How it was fixed

It also names each region whose trade is not reconciled, and is not sound while there is one. So is the report of a region whose peer was cured of stolen keys.

## What it cost

Nothing.
