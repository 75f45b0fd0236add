# A new cap did not return a held export that was late or recalled

- Kind: crash or hang
- State: fixed
- Test: `ledger.TestANewCapReturnsWhatWaitsAndCanNeverBeCredited`

## How it showed

A payment waited under a cap past its date, and a load past its recall. The trustees set a new cap, still too small for them, and neither went back to its payer.

## What caused it

The sweep opened only the runs of which something now fitted.

## How it was fixed

The sweep that a new cap begins judges every run.

## What it cost

A new cap reopens every slice that has something waiting, in the same short steps.
