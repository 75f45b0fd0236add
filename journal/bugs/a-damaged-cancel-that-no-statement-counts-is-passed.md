# An export passes a relay's lost cancel that no statement counts

- Kind: wrong answer
- State: limit
- Test: `api.TestAnExportWaitsForADamagedCancelThatIsNewerThanEveryStatement`, `courier.TestARelayKeepsNoExportWhoseCancelIsOverTheQuotaAndNewerThanEveryStatement`

## How it showed

A developer found it while mending [a ferry that was stopped for good](one-bad-bit-stopped-a-ferrys-exports.md). A relay loads an export and its cancel before it has the statement that counts the cancel. The cancel is damaged, and the export is paid.
It is the same if such a cancel finds the next relay's quota full, and another node sealed the export.

## What caused it

Only the source's statement says what a damaged file may have held, and a relay's copy may be older than its cargo.

## What was tried

Holding the exports for as long as the damaged file is there stopped all of a pair's payments on a ferry, which was worse. Going by the relay's own word on what it wrote
would let one stolen key's junk, which is never supplied again, do the same.

[Going by the source's statement](a-full-relay-keeps-an-export-without-its-cancel.md) was built for a full quota, and cures every case in which a statement counts the cancel. Both tests here still fail with it.
Beyond the statement, a true cancel and a thief's junk have the same label, and a relay sees no more.

## Why no fix is possible

A relay must either hold exports behind anything that might be their cancel, which lets junk stop a pair's payments, or pass some whose cancel it has lost.
A cancel is a request. The payment still has one outcome, and the payer is told it.

## Known issue

If a drive is damaged just where it holds a very recent cancel that another region was passing on, or the next such region has no room for that cancel among many thousands,
the payment may be made all the same. The payer is told so, and no money is lost or doubled.
