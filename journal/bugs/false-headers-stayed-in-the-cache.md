# False headers stayed in the wallet's cache

- Kind: security
- State: fixed
- Test: `web.TestFalseHeadersInTheCacheAreNeverServed`

## How it showed

A page that came once from a captured node put the true wallet back in the cache under other headers. It was then served without its security policy, so that any site could frame it.

## What caused it

[The worker checked each file's body](false-page-stayed-in-the-cache.md), and took its headers from the cache.

## How it was fixed

The node writes the headers into the worker, which serves every file under those.

## What it cost

Nothing.
