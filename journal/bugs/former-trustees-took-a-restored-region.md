# Former trustees took a restored region, and minted

- Kind: security
- State: fixed
- Test: `node.TestARestoredRegionTakesNoRivalToAnAmendmentThatItsHomesHold`, `node.TestABackupWithARivalCharterIsNotRestored`, `node.TestTrusteesReplacedBeforeARegionWasFoundedCanDoNothingThere`, `home.TestJoinTakesNoRivalToTheCharterHeld`

## How it showed

A region was restored from a backup older than its trustees' replacement. The old keys offered a rival amendment as it started, lifted the fence alone, and issued money.
`init join` also put a rival in place of the charter that a home held, if it was as long.

## What caused it

A node offered its home's amendments to the log only once it was ready, and anyone could be there first. A region founded after some amendments had the same gap.
`init join` compared only the number of amendments, and a restore did the same with the backup's charter.

## How it was fixed

A founder, of a new region or a restored one, applies all its home's amendments to the books before the log begins. A backup or a file whose charter is a rival to the home's is refused.
`init join` only ever adds to the amendments that a home holds.

## What it cost

All founders must hold the same amendments. If they do not, they wait for each other and raise `restored_apart`, where they used to start.
A home that really is on the wrong branch must have its `charter` moved aside before `init join`.
