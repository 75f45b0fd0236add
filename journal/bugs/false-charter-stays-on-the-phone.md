# A false copy of the charter stays on a phone, and diverts payments

- Kind: security
- State: open
- Test: `web.TestAFalseCopyOfTheCharterDivertsNoPayment`

## How it showed

While [the cache of pages](false-page-stayed-in-the-cache.md) was being made safe. A page that came once from a captured node can exchange two regions' numbers in the
device's copy of the charter. An honest wallet then sends a payment for one island to the account of the same number on the other.

## What caused it

The wallet trusts its copy for as long as the copy's `version` is the one that the nodes name, and does not check that version against the contents.

## What was tried

Nothing yet. The page could keep the charter's bytes as they were served, and work the version out from them. Or it could check an address's check characters against the
region's number before it signs.

## Known issue

A phone that once took a false page from a captured node can go on sending payments to the wrong island after the nodes are honest again. Clear the site's data on
that phone, and have the account recovered.
