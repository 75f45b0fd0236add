# A long blackout stopped a region whose only operator was suspended

- Kind: crash or hang
- State: fixed
- Test: `cli.suspended_blackout.txtar`, `api.TestASuspendedKeyIsAStrangerOnEveryRoute`

## How it showed

A model saw it while building [suspensions](../suspensions.md). After a day without power a region is on hold, and no member could pay until the trustees came, which may take weeks.

## What caused it

Only an operator could say that the region had not been restored elsewhere.

## How it was fixed

While every operator is suspended, any officer who serves may run `reopen`. A held region takes no suspension, so two stolen keys cannot wake machines that were given up for lost, unless the operator was suspended before those went off.

To let any officer always reopen, as with cargo, would give that word to every registrar's laptop. To leave it with the suspended key would leave it with the thief.

## What it cost

It is the one right that a suspension gives. Without marks on a second device, a blackout that also kills a node still needs an operator's `excuse`.
