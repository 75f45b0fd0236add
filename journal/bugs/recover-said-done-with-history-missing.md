# `recover` said that it was done while no node had some of the history

- Kind: wrong answer
- State: fixed
- Test: `recover_history.txtar`

## How it showed

A model acting as a tester found it. The machines were restored from the follower's copy, and the office was given the nightly backup. `recover` exited 0, while the volumes closed since that night were in the copy alone.

## What caused it

It counted only the volumes of the backup that it was given.

## How it was fixed

It ends only once each volume that the region has closed is on some node, or has been given up by number with `--lost-volumes`.

## What it cost

One more flag, for a volume that is lost for good.
