# An export passes a damaged cancel that no statement on the drive counts

- Kind: wrong answer
- State: open
- Test: `api.TestAnExportWaitsForADamagedCancelThatIsNewerThanEveryStatement`

## How it showed

A developer found it while mending [a ferry that was stopped for good](one-bad-bit-stopped-a-ferrys-exports.md). A relay loads an export and its cancel before it has the statement that counts the cancel. The cancel is damaged, and the export is paid.

## What caused it

Only the source's statement says what a damaged file may have held, and a relay's copy may be older than its cargo.

## What was tried

Holding the exports for as long as the damaged file is there stopped all of a pair's payments on a ferry, which was worse. Going by the relay's own word on what it wrote
would let one stolen key's junk, which is never supplied again, do the same.

## Known issue

If a drive is damaged just where it holds a very recent cancel that another region was passing on, the payment may be made all the same. The payer is told so, and no money is lost or doubled.
