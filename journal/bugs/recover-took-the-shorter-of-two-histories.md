# `recover` took the shorter of a follower's two histories

- Kind: lost data
- State: fixed
- Test: `recover_siblings.txtar`

## How it showed

A model acting as a tester found it. A backup key was added and dropped, and the follower went back to its first history. The second looked the newer. `recover` restored it, and exited 0 without payments that had been copied.

## What caused it

It never looked beside the history that it was given.

## How it was fixed

The office and the machines refuse a history if another in that copy goes further in the same lineage, unless the region has contradicted one of the two.

## What it cost

A longer history that cannot be restored must first be moved out of the copy.
