# A relay at its quota keeps an export without its cancel

- Kind: wrong answer
- State: open
- Test: `courier.TestARelayKeepsNoExportWhoseCancelUnderAnotherKeyIsOverTheQuota`

## How it showed

A tester of boats and relays found it on real processes. The relay's quota was 1 MiB, and a drive held 29,001 cancels, sealed by another node than their exports. The exports were kept, and one that was cancelled was paid.

## What caused it

Control that is over the quota holds back only the exports that the same key has sealed.

## What was tried

Holding back every key's exports was considered, and not built. A relay cannot tell junk from cancels, so one stolen key could then keep all of a pair's payments off it for good.

## Known issue

If a region that passes cargo on is given more cancels than it has room for, which takes many thousands, a cancelled payment may be made all the same. The payer is told so, and no money is lost or doubled.
