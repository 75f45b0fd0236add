# Apply could wait half a second for work that the brake held

- Kind: load
- State: fixed
- Test: `store.TestABrakeLetsGoOfAMergeOnceApplyWaitsForIt`

## How it showed

By reading, and then on a fake clock: a merge of ids that Apply wanted after 50 ms was held for 500. It was not seen in a drill.

## What caused it

The store asked whether it was in a hurry only before it yielded. A hold that had begun went on.

## How it was fixed

The brake asks again at each of its checks, which are 10 ms apart.

## What it cost

It was not measured. Work that nothing waits for is held as before.
