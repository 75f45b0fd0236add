# A half-paid payroll exited "busy"

- Kind: wrong answer
- State: fixed
- Test: `payrun.TestAPayrollThatIsPartlyDoneNeverSaysThatNothingHappened`

## How it showed

A model acting as a tester stopped the nodes in the middle of a payroll. It exited 4, which says that nothing happened.

## What caused it

The command took the status of its last order.

## How it was fixed

A payroll, a proposal or an approval that is partly done exits 5. Status 1 was tried first, but the outside check reads that too as "not paid", and so might a script.

The tester's scripts were run again with `--run` added.

## What it cost

Nothing.
