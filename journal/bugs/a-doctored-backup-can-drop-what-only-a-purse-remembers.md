# A doctored backup can drop a revocation that only a purse remembers

- Kind: weak check
- State: open
- Test: `audit.TestABackupThatDropsWhatOnlyAPurseRemembersDoesNotVerify`

## How it showed

Skerry was rolled back, forgot a revocation, and spoke of the purse again. The row in which Holm kept that key's name was taken out of its backup, and the deep audit passed it.

## What caused it

The audit demands only the names in home's last word. Nor does it check the flags by which a purse remembers a freeze that home has lost.

## What was tried

The last word's names are [demanded](a-doctored-backup-could-change-whose-word-on-keys-counts.md), which fails in this test. To demand every word's was not built. The ledger passes over a word
for which there is no room to open a purse, and the audit does not work out which those were, so a captured region could make true books fail.

## Known issue

Between one region's loss of history and its corrections, the deep audit would not notice if another region's backup were doctored to drop a revocation or a freeze
that only a purse there remembers. It matters only if that backup is restored before its region has confirmed.
