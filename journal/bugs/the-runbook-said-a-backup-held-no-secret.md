# The runbook said that a backup held no secret

- Kind: wrong answer
- State: fixed
- Test: `backup.TestEachNightWritesOnlyWhatIsNewAndRestoresTheWhole`

## How it showed

The runbook said that a backup holds no secret, and the threat model that it holds the streams' secrets. The threat model was right.

## What caused it

The sentence was true of keys, and said more.

## How it was fixed

The sentence is gone, and the runbook names the streams' secrets among what a drive and its key give away. The test shows that a drive
alone is not in the clear. No test reads the sentence.

## What it cost

Nothing.
