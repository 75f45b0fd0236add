# A salvage of a log that had lost its end passed for whole

- Kind: wrong answer
- State: fixed
- Test: `node.TestASalvageOfALogThatHasLostItsEndNeverPassesForWhole`, `consensus.TestAMarkProvesTheSalvageOfASoundLog`

## How it showed

A tester of the operator's tools found it, on 5 of 228 damaged disks. With the newest segment of the log deleted or cut short, `backup salvage` gave 971 of 1,143 entries, and no warning.

## What caused it

What is left of such a log is sound. Only the mark can show that there was more, and salvage never read it.

## How it was fixed

Salvage judges the log by the mark, as a start does. A log that is older than its mark is `incomplete`. One that no mark proves is `unproved`, and has a warning of its own.

## What it cost

After a power cut with no second device, every salvage warns, sound or not. A mark that the node had stopped keeping can still prove a log that was cut back to just that write.
