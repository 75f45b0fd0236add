# One false page stayed in the wallet's cache, and diverted payments

- Kind: security
- State: fixed
- Test: `web.TestAFalseFileInTheCacheIsNeverRun`

## How it showed

A page that came once from a captured node rewrote a script in the worker's cache. It outlasted honest nodes and a recovery, and paid a thief while
the screen named the payee.

## What caused it

The worker served whatever its cache held, and any page of the origin can write there.

## How it was fixed

The worker has each file's digest. It checks a file as it fetches it and whenever it serves it, takes [no header](false-headers-stayed-in-the-cache.md) from the cache, and fetches
a false one again past the browser's own cache. A false page can also alter the rest of the site's data, so the threat model says to clear that.

## What it cost

A hash of each file whenever a page opens.
