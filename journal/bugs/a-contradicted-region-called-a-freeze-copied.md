# A contradicted region called a freeze copied

- Kind: lost data
- State: fixed
- Test: `follower_contradicted.txtar`

## How it showed

A model acting as a tester found it. A registrar froze an account while `backup_contradicted` stood. The trustees restored the older history, `resend` had nothing to give again, and the account paid.

## What caused it

The follower had the freeze in its new history, so `/v1/copied` said true, and the command line did not keep the order.

## How it was fixed

Nothing counts as copied until the contradiction is accepted or the region is restored.

## What it cost

A shop that waits for `copied` waits for the trustees too.
