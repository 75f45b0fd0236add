# A relay at its quota kept an export without its cancel

- Kind: wrong answer
- State: fixed
- Test: `courier.TestARelayKeepsNoExportWhoseCancelUnderAnotherKeyIsOverTheQuota`, `courier.TestAnExportDoesNotDisplaceItsCancelUnderAnotherKey`,
  `courier.TestACancelThatIsDisplacedTakesAnotherKeysExportWithIt`, `courier.TestOneKeysJunkOverTheQuotaHoldsBackNoExportWhoseControlIsHeld`

## How it showed

A tester of boats and relays found it on real processes. The relay's quota was 1 MiB, and a drive held 29,001 cancels, sealed by another node than their exports. The exports were kept, and one that was cancelled was paid.

## What caused it

Control that was over the quota held back only the exports that the same key had sealed. A relay cannot tell junk from cancels, and one stolen key must not keep all of a pair's payments off it.
A developer found two more ways to the same end. An export could displace its own cancel, if another key had sealed that. So could any other cargo, and the export stayed.

## How it was fixed

The source's statement counts its control, and one key cannot sign a statement. A relay that is short of room keeps no exports of a pair while it lacks control that it was offered and that the statement counts.
Such control is displaced only after all its pair's exports, and never by them. Junk holds nothing back once the true control is held, or is known to have arrived.
The case was run again in one process, with 1,200 cancels and a quota of 32 KiB. Before the fix every cancelled export was paid, and after it none was.

## What it cost

[A cancel that no statement counts](a-damaged-cancel-that-no-statement-counts-is-passed.md) needed a later fix. Availability: a stolen key that fills the quota can keep a pair's exports off a relay,
or have them dropped and sent again, for as long as the relay lacks some of that pair's true control. A node that is short of quota asks its leader once in each unload whether it is up to date. No format changed.
