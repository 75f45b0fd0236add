# The example shop lost a paid order in a power cut

- Kind: lost data
- State: fixed
- Test: `typescript.TestTypeScript`

## How it showed

A model acting as a tester copied the shop's ext4 disk a second after it had answered a webhook. Started on the copy, the shop said "Waiting for payment" for good.

## What caused it

It synced the new file and renamed it, but did not sync the directory.

## How it was fixed

It syncs the directory before it answers. The test holds each rename back until then, and kills the shop.

## What it cost

One more sync for each order and webhook. It has not been run on Windows.
