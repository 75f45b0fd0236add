# `confirm` blamed load when the nodes lacked their keys

- Kind: wrong answer
- State: fixed
- Test: `cli.keyless_confirm.txtar`

## How it showed

A tester restored a region with homes from before a rotation. `confirm` said that the node had as much as it could take, and to wait a little. Waiting never helped.

## What caused it

The API gave one text for a full queue and for too few signatures.

## How it was fixed

Whatever fails for want of three signatures now says so, and its hint names `key_missing`. The code is still `busy`. The runbook says to rotate before confirming.

## What it cost

Nothing.
