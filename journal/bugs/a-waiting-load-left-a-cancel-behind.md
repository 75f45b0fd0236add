# A load that waited for the follower left a cancel behind

- Kind: wrong answer
- State: fixed
- Test: `courier.TestALoadTakesACancelThatCameWhileItWaited`, `courier.TestCancelsThatComeDuringALoadGoWithItAndWinEvenIfTheyAreLost`

## How it showed

A model acting as a tester found it, in four runs of four. `courier load` waited for a restarting backup follower, and a cancel was acknowledged while the drive was still empty.
The export went aboard alone, and was paid.

## What caused it

A load chose its records before it waited for their signatures, and never looked again.

## How it was fixed

After the wait it looks for new cancels of its exports, and signs again with them. It does so twice at most, or one member could hold a boat by cancelling payment after payment.
That was not enough. With a follower three seconds behind and a cancel every 0.7 s, another tester, also a model, had 16 of 51 and 8 of 22 cancelled payments paid: the third signing went aboard without its cancels.
Now, before each parcel is cut, a load reads the control that is newer than what it carries, and leaves behind each export that this cancels. So does a node that reseals for a sibling.
A cancel misses its export only once that has been written to the drive.
That [broke loads into crumbs](cancels-shattered-a-load.md), so the export now goes too, marked, and its cancel follows it.

## What it cost

One more read for each load, and up to two more signings. One read for each parcel of exports.
