# A load that waited for the follower left a cancel behind

- Kind: wrong answer
- State: fixed
- Test: `courier.TestALoadTakesACancelThatCameWhileItWaited`

## How it showed

A model acting as a tester found it, in four runs of four. `courier load` waited for a restarting backup follower, and a cancel was acknowledged while the drive was still empty.
The export went aboard alone, and was paid.

## What caused it

A load chose its records before it waited for their signatures, and never looked again.

## How it was fixed

After the wait it looks for new cancels of its exports, and signs again with them. It does so twice at most, or one member could hold a boat by cancelling payment after payment.
So a cancel still misses the boat if it comes during the third signing, or once the drive is being written.

## What it cost

One more read for each load, and up to two more signings.
