# A proposal was approved or declined in part, and approving one ended another

- Kind: wrong answer
- State: fixed
- Test: `approvals.txtar`, `audit.TestARunsOrderPaysAllOrNoneAndOnlyOnTheSumsThatItStates`, `audit.TestAProposalIsOneOrderAndAPayrollsNamesItsRun`

## How it showed

A model acting as a tester approved a payroll without the funds, and one row of three was paid. A decline that was killed left the rest to be approved. Approving a late row made the wages lapse.

## What caused it

A proposal held an order for each row abroad, and each was decided alone. Two proposals from one file could share an id.

## How it was fixed

One order now pays rows for any regions, a proposal holds one order, and ids are random. The command line and the console send no approval that lacks the funds. A proposal from level 2 is shown as declined once any of its orders is.

The tester's scripts were run again with `--run` added.

## What it cost

A long payroll is about 1.6 times as many proposals. The approval of one from level 2 can still be cut short, and is then run again.
