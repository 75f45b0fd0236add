# With the archive unplugged, an old retry blamed a slow region

- Kind: wrong answer
- State: fixed
- Test: `api.TestARetryWhoseReceiptIsInAnUnpluggedArchiveIsUnknownAndSaysWhy`

## How it showed

Every node answered at once that "the region did not answer in time, and may yet carry this out", and advised sending it again. Nothing was paid twice.

## What caused it

A receipt that cannot be read makes the answer `unknown`, and the reason was dropped.

## How it was fixed

The answer is still `unknown`, but says that the id was decided, and names the volume.

## What it cost

Nothing.
