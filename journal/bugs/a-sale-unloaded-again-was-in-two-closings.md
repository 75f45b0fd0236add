# A sale that was unloaded again after a rollback was in two closings

- Kind: wrong answer
- State: fixed
- Test: `web.TestASaleThatIsUnloadedAgainIsInOneClosing`

## How it showed

A model acting as a tester closed a sale that came by boat, rolled the region back and unloaded the drive again. 70.00 was sold and 140.00 closed.

## What caused it

Only a correction was looked for among the exports that closings had counted.

## How it was fixed

Once a closing has lost lines, an import is looked for too. Before that, an id can come twice only because its source has used it again, for a new sale.

## What it cost

On such a device, a new sale counts as other money if a restored source has given it the export id, payer and amount of a closed one.
