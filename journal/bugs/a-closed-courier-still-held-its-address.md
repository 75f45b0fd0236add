# A closed courier still held its address

- Kind: crash or hang
- State: fixed
- Test: `courier.TestAClosedCourierHasGivenUpItsAddress`

## How it showed

`make test` failed on a commit that had just passed it. A test closed a courier and opened it again, and was told "address already in use".

## What caused it

The listener was closed by a goroutine that `Close` did not wait for. A courier that was not yet waiting for a call could return first.

## How it was fixed

`Close` waits for that goroutine. Opening and closing 2,000 times failed in seven runs of ten before, and in none after.
The peers' transport and the HTTP server close their listeners before they return, so they were sound.

## What it cost

Nothing.
