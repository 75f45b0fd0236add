# Sockets that sent nothing evicted a member's dial from the same address

- Kind: load
- State: fixed
- Test: `fair.TestOneCallersSidelinedPermitsGoOldestFirstAfterItsRetiredOnes`

## How it showed

On a busy machine `api.TestIdleSocketsCannotShutMembersOut` had a connection reset in four runs of 25.

## What caused it

Of one host's dials that waited, the newest was evicted first. And a socket that had sent no hello did not count as waiting, but as just used.

## How it was fixed

A socket now counts as waiting until its handshake has had a turn, and a host's waiting dials go oldest first.

## What it cost

Nothing.
