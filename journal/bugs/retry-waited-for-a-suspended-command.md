# A retry waited for ever behind a suspended command

- Kind: crash or hang
- State: fixed
- Test: `cli.twins.txtar`, `outbox.TestACommandThatWaitsForAnOrdersLockEndsOnASignal`

## How it showed

`pay --id` ignored its timeout and SIGTERM while a suspended command held the same order.

## What caused it

It waited for the file's lock in a call that nothing could interrupt.

## How it was fixed

It tries the lock until its timeout or a signal, and then says that the order is in doubt.

## What it cost

Nothing.
