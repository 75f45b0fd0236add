# A roll paid beside a waiting payment by hand

- Kind: lost data
- State: fixed
- Test: `api.TestABalanceThatIsProposedByHandIsHeld`

## How it showed

A tester, which was a model, proposed a member's 20,000.00 by hand, put her row right while that waited, and went through the steps again. Both were approved with no remark, and she held 40,000.00.

## What caused it

The roll looked for payments in her history, and passed over every proposal that was not its own.

## How it was fixed

Any other proposal that waits and pays her holds her row, at every step, until it is declined or the file answers `owed`.

## What it cost

A plan reads the state of all the week's proposals, and not only of its own.
