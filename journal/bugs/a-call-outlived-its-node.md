# A call outlived its node

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestNoCallOutlivesItsRunner`

## How it showed

CI's race detector failed two tests of the courier that shared a process, on a commit that had passed twice.
A test rotated a stopped node's keys while a dial of that node still read them. Repeats showed it in 3 runs of about 150.

## What caused it

A call whose caller has left may finish, so that its connection is kept. Nothing waited for it when the node stopped, so it could use the directory and the keys for five seconds more.

## How it was fixed

A runner that stops hangs up its calls, waits for them, and starts no more.

## What it cost

Nothing.
