# An approval paid part of a payroll when funds were short

- Kind: wrong answer
- State: fixed
- Test: `api.TestAPayrollsFirstProposalWaitsUntilTheTreasuryCanPayThemAll`

## How it showed

A tester, which was a model, proposed a payroll in two parts, and spent some of the treasury's money meanwhile. `approval approve --run` paid the first part and stopped.

## What caused it

The command asked only whether the first proposal had an obstacle, and a node judged each proposal alone.

## How it was fixed

The first proposal of a run that waits has an obstacle unless the treasury can pay all that wait. That holds in the console too. The command also stops before it pays if a later part names a closed account.

To let the command ask about a sum of its own would have let a registrar find the balance, which she may not be told.

## What it cost

To pay only part of a run, decline the rest first. Reading the first part of a run reads the later ones too.
