# Review of outages, vouched roots, the deep audit's new checks, and shares

The fixes were read as an honest network in bad weather would meet them, and then as a thief with retired keys or a region that had gone back.

## Found, and fixed

- [Two histories were credited across a change of keys](../bugs/two-histories-were-credited-across-a-change-of-keys.md).
- [The deep audit failed sound books](../bugs/the-deep-audit-failed-sound-books-after-the-time-went-back.md), in two ways. It also missed a broken cap when a delivery had the cap's own date.
- [Most of a sound drive was skipped](../bugs/a-drive-was-half-skipped-after-many-power-cuts.md) after 16 outages.
- [An export passed its cancel](../bugs/an-export-passed-a-cancel-that-was-not-vouched-for.md).
- `unload` called true cargo that was not vouched for "not signed by anyone". It now gives both reasons.

## What held, by reading only

- No honest stream halts. A list of outages is made from applied entries alone, so one size has one list on every node. It begins afresh with a generation, and fenced books write nothing.
- Nothing waits for good, since a source sends its oldest unacknowledged records under its present keys. But a certificate carried by hand does not settle alone beyond 16 outages, or beyond the vouched records.
- Vouching reads no shelved record, and a thief's roots are replaced by the statement that first limits his keys.
- A correction passes by no account that both histories had. A thief with retired keys could put a true export under too short a list of outages, and after a restore
  the treasury would then stand in for its payer. That has [since been shown and fixed](../bugs/retired-keys-chose-whom-a-correction-charged.md).
- The three bugs left open are described truly, and each has had a real attempt. None is proved to have no fix.

## Changed tests

| Test | Verdict |
|---|---|
| Two histories across a gap | Sound. The story gained an outage, and the first story is kept as an expected failure. |
| A rollback gives no stranger… | Easier, since it gained an outage. The open bug says that a rollback without one is not covered. |
| The adversary's `unload` | Sound. It excuses a true slice only while the statement held is full, and all must still settle. |
| A verdict does not depend…, no changed confirmation…, the samples and vectors | As strict. |
| Changing any field | Stricter, since the statement no longer finds a change for it. `OpenedBefore` is rightly excused. |
| `forgeAllThatFits` | Weaker, as the rule requires. `ledger.TestAShareHasNoRoomForOneUnitMoreThanItsSmallPayments` now pins both limits to the unit. |
