# Payments still came in after `links pause` had returned

- Kind: wrong answer
- State: fixed
- Test: `courier.TestNothingPaidAfterAPauseComesInOnALinkThatIsStillClosing`, `cli.resealed.txtar`

## How it showed

`resealed.txtar` failed once in 16 rounds, and was made to wait. A model acting as a tester then saw 21 of 24 payments come in that were made just after the command had returned.

## What caused it

Links follow the pauses five times a second. Only the sending end looked in between.

## How it was fixed

Both ends look before every frame. The receiving end first catches up, since another node may have answered the operator. The script no longer waits.

## What it cost

One round trip within the region for each frame that comes by link. A node that cannot catch up ends the call. A frame that had come before the pause may still be applied after it.
