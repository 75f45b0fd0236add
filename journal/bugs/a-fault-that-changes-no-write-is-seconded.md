# A fault that changes nothing written can still give a wrong answer

- Kind: wrong answer
- State: limit
- Test: `node.TestANodeDoesNotAnswerFromARowThatHasChangedBehindItsDigest`

## How it showed

It is what is left of [a node that differed](a-node-that-differed-answered-until-it-knew.md), and a model acting as a tester pointed it out. The test changes a name in one node's store,
with sound checksums, as bad memory could during a compaction. That node gives the wrong name, and is seconded.

## What caused it

A digest is made from what a node writes. What goes wrong afterwards shows only when it changes a later write, or at the next volume's seal.

## What was tried

Nothing was built. Two nodes could each make every answer, and compare them. That would catch the test's case, at twice the cost of every read, and would need both to read at one entry.

## Why no fix is possible

One node's memory is the last that an answer passes through, and can spoil it after any comparison. Only a client that asked two nodes could see that.

Nor can agreement show a fault that the agreeing nodes share, such as a bug in the build that most of them run.

## Known issue

Every answer waits until another node has written the same. But bad memory can spoil what one node reads afterwards, and a bug can be shared by all. Use memory with error correction.
During an upgrade, a node of an older release still answers without waiting, until it is stopped.
