# A closed sale that a correction brought back was in two closings

- Kind: wrong answer
- State: fixed
- Test: `web.TestATillKnowsLostLinesFromThoseThatTookTheirNumbers`

## How it showed

A model acting as a tester closed a sale from abroad, restored the region from before it, and corrected it. 71.00 was sold and 141.00 closed.

## What caused it

A correction counts as a sale, and closings did not remember which exports they had counted.

## How it was fixed

The newest closing keeps them. A correction of one counts as other money, in the totals and the download.

## What it cost

A device keeps up to 50,000 export ids. A closing of an earlier release has none, and [has a rule of its own](an-old-closing-was-trusted-after-a-loss.md).
