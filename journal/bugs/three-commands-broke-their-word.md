# `init region`, `verify` and `account open` each broke their word

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts/inventory`

## How it showed

A model acting as a tester could not repeat `init region` once the nodes had joined. `verify RELEASE` passed a stray `islandline`. `account open --file` said `bad address: "members"` of a node of level 1.

## What caused it

`init node` refused any home that had joined. Only packages counted as installable. The old node reads the path as an address.

## How it was fixed

A joined node gives its card again if nothing differs. A bare program counts (`cli.TestScripts/release`). The client takes that refusal for `not_found` (`cli.TestUpgradeScripts`).

The tester also saw the old command line's `backup make` and `audit --deep` fail from the activation on. A released program cannot be mended, so the runbook now hands out the new one before that step.

## What it cost

`verify` fails until a program that was unpacked beside `RELEASE` is moved.
