# A false copy of the charter stayed on a phone, and diverted payments

- Kind: security
- State: fixed
- Test: `web.TestAFalseCopyOfTheCharterDivertsNoPayment`, `web.TestAPurseSignsNothingByAFalseCopyOfTheCharter`

## How it showed

While [the cache of pages](false-page-stayed-in-the-cache.md) was being made safe. A page that came once from a captured node could exchange two regions' numbers in the
device's copy of the charter. An honest wallet then sent a payment for one island to the account of the same number on the other. A false count of decimals multiplied every amount.

## What caused it

The wallet trusted its copy for as long as the copy's `version` was the one that the nodes named, and did not check that version against the contents.

## How it was fixed

The version is a digest of the text that is served, and the page works it out from the text that it has kept. It signs a payment only if the paying account's region
names that version, or has just served a charter with the same network, currency and islands' numbers. If home's charter contradicts the copy, it replaces the copy and
the page loads again. No answer of the API comes from the browser's cache, which a false page could also fill.

## What it cost

A hash of the charter as a page opens, and for each payment. The version is 32 digits in place of 12, and differs from region to region. While a purse's island has another
charter than the phone, each payment there fetches it. A phone with a false copy cannot spend a purse until it has reached home.
