# A wallet could not pay once its storage was closed

- Kind: crash or hang
- State: fixed
- Test: `web.TestAWalletPaysAfterTheBrowserHasClosedItsStorage`

## How it showed

A model acting as a tester found it. After the browser had closed the page's connection to IndexedDB, each press of Pay failed until a reload.

## What caused it

The connection was opened once.

## How it was fixed

The shelf opens another when no transaction will begin.

## What it cost

Nothing.
