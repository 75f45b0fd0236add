# An independent review of patches, the richer mark and recovery copies

## What was found

- [A patch dropped the counts of budgets](../bugs/a-patch-dropped-the-counts-of-budgets.md), which no digest covers. Fixed.
- [A patch deleted a volume that was arriving.](../bugs/a-patch-deleted-a-volume-that-was-arriving.md) Fixed.
- [Mending a log's last write hid sound entries.](../bugs/mending-the-last-write-hid-sound-entries.md) Fixed.
- [A stranger's recovery copy was read for a file.](../bugs/a-strangers-recovery-copy-was-read-for-a-file.md) Fixed.
- [Two disks lost before a successor votes](../bugs/two-disks-lost-before-a-successor-votes.md) had been called fixed, though only the word "ready" had moved. Open again.

## What held

- **A patch, beside everything else.** In 300 random stories a store was patched from two peers, one of them rotten too. All three wrote, deleted, flushed and compacted at
  their own pace, and a view stayed open. The rows matched a model, then and after a power cut. In one story the old table's damage was noted again just afterwards,
  though a scrub found none. The next patch clears such a note.
- **Patches that fail the digest.** With six bad bits in each of three tiny stores, 36 of 150 patches failed, 29 of them at the digest. In each of those, some rows lay under a
  bad block on all three, so the patch passed over them and the digest rightly refused. None that succeeded had a wrong row. The error now names the key.
- **The mark.** In 2,000 random stories up to three nodes lost up to eight last writes, beside splits, blackouts and faults while they started. No term had two leaders, and no two histories
  were applied. Without the floor, most stories fail. `consensus.TestAgreementSurvivesRotInTheLastWritesOfAnyNumberOfNodes` keeps some.
- **Recovery copies, by reading.** A deleted file stays deleted, and saved orders never have a copy, so none is sent twice. No command deletes and then creates a file
  that can have one. No way was found to read a key or a charter older than the last that was reported as saved.

## What is left, and was only reasoned

- A mark's device that is put back, together with rot in all the log's writes since, passes for current. Without the rot it would be a suspect.
- A power cut between mending the last write and marking that leaves the node lost or a suspect, which is the safe side.
- Where all files have one time, as on a machine with no clock, a file put by hand beside a leftover recovery copy can be taken for a ruin.
- No Go test asks a learner's `/readyz`.

## Tests

| Changed test | Verdict |
|---|---|
| `TestARegionSurvivesLosingTwoDisksWhileBothLeaversHaveJustGoneSilent` | Weakened: it waited out the very window that it was for. It has its story back, may use a true `dismiss`, and is expected to fail. The easier story has another name |
| `newSuccession` | As strict: "caught up" is what "ready" meant |
| `TestAReplacedFileIsOldOrNewAfterAKillAndThenAPull` | Stricter: it reads as commands do, with three kinds of ruin |
| `TestABadBlockIsMendedWheneverAnotherNodeHasItSound` | Stricter: every damaged node must be mended, scrub clean and make a backup |
| `agedVillage` without patches | As strict for giving up a whole store, which follows failed patches |
