# The demo's console ignored a second registrar's key

- Kind: wrong answer
- State: fixed
- Test: `web.TestTheDemosConsoleKeepsAnotherOfficersKey`

## How it showed

A model acting as a tester signed in at the demo's link as the second registrar, and could finish no recovery.

## What caused it

The demo's keys replaced the browser's.

## How it was fixed

It holds both, and offers to sign out of those that were added.

## What it cost

Nothing.
