# Five new nodes stranded the follower

- Kind: crash or hang
- State: fixed
- Test: `follower_new_nodes.txtar`

## How it showed

A model acting as a tester found it. Once all five nodes had been replaced, the follower reached none, even after a restart, and no export settled. The nightly backup's unit had the same fault.

## What caused it

Both learned of amendments only at their start, and only from the old addresses.

## How it was fixed

The follower asks for amendments each minute, and when a poll fails. If its region is silent it asks the others in turn. It takes up new nodes without a restart.
`backup make` asks the other regions before it gives up. The tester's script passes unchanged.
One that was off while all five were replaced, and reaches no other region, has nobody to ask: it needs `charter --from`.

## What it cost

Those requests. While its region is silent, the follower's slow down to one in five minutes.
