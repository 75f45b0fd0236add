# A retry, a proposal and a preview each told of a state that was not so

- Kind: wrong answer
- State: fixed
- Test: `later_orders.txtar`, `api.TestAProposalThatCouldOnlyComeBackHasAnObstacle`

## How it showed

A model acting as a tester showed four cases.

1. `payroll --id` said "Paid the run" while a row awaited approval.
2. A proposal was approved past its unseen `--deliver-by`, came back, and was then called paid.
3. A paid order's retry exited 6 once its key was revoked.
4. `--preview --json` left out why a run could not be paid, and no preview told of a frozen payer.

## What caused it

Each looked at only part of what decides the answer.

## How it was fixed

1. The retry lists the waiting rows, and exits 2.
2. `approval show` gives the time, and the node names a passed one as an obstacle. A payment that has come back can be proposed again.
3. It exits 5, and says how to learn the answer.
4. The JSON has `obstacle`, and a freeze is one.

## What it cost

A first use of `--id` with a key that the account lacks exits 5 too.
