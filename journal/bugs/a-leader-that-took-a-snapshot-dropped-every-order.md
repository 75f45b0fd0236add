# A leader that took a snapshot dropped every order

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestALeaderTakesProposalsAfterASnapshotOvertookOne`

## How it showed

Seed 16291025739601566168 of the simulation ended with money in flight. One region had a leader and five ready nodes, and had decided no order for 40 seconds.
Its leader had strayed, and had been healed with another node's snapshot while it led.

## What caused it

A leader remembers each batch until it is applied, and drops new ones while an urgent one has waited for two seconds. It forgot a batch only on delivering its results.
An entry that a snapshot covered has no results, so its batches were remembered for the rest of the term, and the leader took itself for overloaded. Its own stamps still committed, so it never handed over.

## How it was fixed

The leader forgets the batches of every entry that its machine has passed, whether applied or covered by a snapshot.

## What it cost

Nothing.
