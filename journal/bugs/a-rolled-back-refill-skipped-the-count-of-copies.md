# A disk that was rolled back to the middle of a refill rejoined without counting copies of history

- Kind: lost data
- State: fixed
- Test: `consensus.TestADiskThatMayHaveGoneBackIsNotWelcomedWhileItLacksScarceHistory`

## How it showed

By reading. Such a node called itself ready without a volume that others had counted on it to have.

## What caused it

Only a node that knew that it had lost data looked for three other copies before it took entries.

## How it was fixed

Every node that lacks a volume and cannot prove its disk current does so.

## What it cost

After a power cut, a node in the middle of a refill fetches any scarce volume before it helps the region.
