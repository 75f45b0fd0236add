# `recover` cannot replace a spare that only the backup swapped in

- Kind: crash or hang
- State: open
- Test: `recover.TestANewMachineMayReplaceASpareThatHadServed`

## How it showed

A tester, which was a model, lost a region whose copies of the office and homes were older than a swap, and had no copy of the spare's home. `recover` advised `--replaces 6`, and then refused it.

## What caused it

The office goes by the nodes that served in the backup. A new machine's card is offered only in the place of a node that the charter names.

## What was tried

Letting the card name a spare. The office then made no draft for the trustees, so its side must learn of the swap too. That change was taken back.

## Known issue

`--without 6` gets round it. The test shows only the first refusal.
