# A replaced purse buys more names, and uses up its region's purses

- Kind: security
- State: fixed
- Test: `api.TestANewPurseBuysNoMoreNames`, `ledger.TestOneMemberCannotUseUpHerRegionsPurses`

## How it showed

A tester, which was a model, replaced her own purse with 18 free orders, and was told 100 more names each time. Each round also took one of the 100,000 purses that her region's members share.

## What caused it

Names were counted under the purse's own number, and nothing bounded replacements.

## How it was fixed

Names are counted under the member's first purse. From level 5 an account may have a purse replaced 32 times at once, and then once a week. Beyond that it is given no key that spends, as `too_many_keys`.

## What it cost

A thief can use that up, and she then waits a week for a new key, or has the account recovered.
