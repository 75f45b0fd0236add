# A sale on a till changed its id at an upgrade, and could be paid twice

- Kind: lost data
- State: fixed
- Test: `web.TestAWalletOfTheLastReleaseGoesOnThroughAnUpgrade`

## How it showed

By reading. A sale that stayed on a till's screen while the page was upgraded got another link. Only the device that had paid the first knew the second for the same sale, and not if it paid by code.

## What caused it

A link's memo is part of its sale's id. The first release's till puts the item in that memo, and [this one's does not](a-scanned-and-a-typed-code-paid-one-sale-twice.md). Both read `item` from the address of the sale's screen.

## How it was fixed

New sales say `for` in that address, which the first release does not read. A sale with an `item` keeps its old link, and shows no short code. So either release gives a sale one link, even if a till goes back and forth during a rolling upgrade.
The wallet's search for a sale's twin has gone.

## What it cost

A sale that was begun before the upgrade cannot be typed.
