# An unload called its own cargo "already here"

- Kind: wrong answer
- State: fixed
- Test: `cli.TestAnUnloadDoesNotClaimThatItsDuplicatesCameByAnotherCourier`

## How it showed

A tester of the clients froze three nodes during a first unload. It said "0 credited, 0 refused, 60000 already here", though it had credited them all.

## What caused it

The answer to one attempt was lost, and the next found duplicates. The region does not record which delivery brought a record.

## How it was fixed

The command and the API say that duplicates may be the unload's own. The counts are as they were: they cannot be told apart.

## What it cost

One more line of output.
