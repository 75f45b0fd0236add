# Corrections fill a cap though the forgotten trade was balanced

- Kind: crash or hang
- State: fixed
- Test: `audit.TestBalancedTradeThatWasForgottenLeavesRoomUnderTheCap`, `audit.TestAForgottenDeliveryMakesRoomOnlyInTheCountOfItsTime`, `losses.TestSearchRoomUnderTheCap`

## How it showed

A model acting as a tester found it. Under a cap of 30.00, a restore forgot 49.00 each way. After the corrections, every import waited until the trustees renewed the cap.

## What caused it

[Corrections counted what they credited](a-restore-doubles-the-charters-cap.md), and not what they charged. We thought that room must not rest on the peer's word, but every delivery does.

## What was tried

In 02e17bd4 a charge for a forgotten delivery offset forgotten credits, unless the cap had been renewed since the backup. Its tester, also a model, passed the cap in two ways, twice each:

- The region was restored, its cap renewed, and the region lost again before its corrections. The first loss's charge offset the second's credits, and 55.00 came in under a cap of 30.00.
- One restore forgot a `cap` order, which begins a new count and does not come back as an amendment does.

A correction has no date, so the books cannot tell to which count it belongs. A cap that is passed is worse than one that is full, so the change was undone.

## How it was fixed

From level 4 [a correction has its export's date](../forgotten-exports.md#room-under-the-cap), and the books keep when each count began. A charge makes room if its export was made since.

## What it cost

If the restore also forgot a renewal, no forgotten delivery makes room, since nothing says which count had it.
