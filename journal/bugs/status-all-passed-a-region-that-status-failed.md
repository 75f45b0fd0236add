# `status --all` passed a region that `status` failed

- Kind: wrong answer
- State: fixed
- Test: `recover_history.txtar`

## How it showed

A model acting as a tester found it. No node had any closed volume. `status` exited 1, and `status --all` said "no alarm" and exited 0.

## What caused it

It went by alarms alone. Missing history, stray lineages and an unfinished replacement need raise none.

## How it was fixed

It takes the verdict of `status`. A node tells another region's officers whether it lacks history. The console's table shows those three too.

## What it cost

`overview` has one more field.
