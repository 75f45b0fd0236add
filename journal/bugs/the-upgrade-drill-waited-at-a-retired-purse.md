# The upgrade drill waited for a retired purse to be topped up

- Kind: crash or hang
- State: fixed
- Test: `drill.TestAnUpgradeFromTheLastReleaseKeepsEveryPromise`

## How it showed

`drill upgrade --scale 0.1` went on for minutes after the switch, with two of its allowance stories still waiting. Only a story that spans the switch can meet this.

## What caused it

The story took a refused read as the sign that a purse was retired. A member had since been allowed to read her retired purse, so it saw only an empty one.

## How it was fixed

It now goes by the purse's having no keys, and a refused read is a wrong step. With the same seed, the drill followed purses to their successors and kept every promise.

## What it cost

Nothing.
