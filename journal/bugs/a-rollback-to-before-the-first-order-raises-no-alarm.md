# A rollback to before the first order raises no alarm

- Kind: lost data
- State: open
- Test: `node.TestARollbackToBeforeTheFirstOrderRaisesAnAlarm`

## How it showed

A model acting as a tester found it. A region that is put back to before its first order and its first grant takes its follower for a stranger, and raises no alarm.

## What caused it

The follower's grant is sealed under a secret that the first order makes, so those nodes cannot open it.

## What was tried

Nothing was built. [Two other designs](../the-follower-keeps-its-grant.md) fail on paper: a grant in the clear lets its keeper forge files, and a node's keys do not outlast a recovery.
Drawing the secret at the founding would close it for new regions, and changes what every founder must agree on.

## Known issue

The region then has no account and no money. The follower keeps its copy: restore from that.
