# A follower's base stayed without history

- Kind: lost data
- State: fixed
- Test: `cli.TestScripts`, in `follower_refill.txtar`

## How it showed

After a restore with `--history-later`, the follower took its first base before `backup refill`. That lacked 32 of 36 volumes, and stayed so for a day, while `status` said that it was 0s behind.

## What caused it

Only age and the length of the log made a base due.

## How it was fixed

A follower whose base lacks a volume says so at each poll, and takes a new base once the node has every volume.

## What it cost

While a base lacks a volume, each poll lists the node's directory of volumes.
