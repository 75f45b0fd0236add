# A start that was mended from its mark wrote a passing gap down for good

- Kind: crash or hang
- State: fixed
- Test: `raftlog.TestAWriteBeforeHideDoesNotMakeAPassingGapLast`

## How it showed

A tester of disks found it, in an attack on [an earlier fix](failed-reads-of-the-log-were-taken-for-rot-for-good.md). On all five nodes the log's last record had rotted, and an older file could not be read during one start.
Every later start waited for ever, and `backup salvage` refused the log.

## What caused it

That fix covered only the writes made while entries are hidden. A node that is mended from its mark writes before it hides them, and so it recorded the beginning that the gap had moved.

## How it was fixed

By [the same rule as for a gap that has been crossed](a-power-cut-just-after-crossing-a-gap-stopped-the-region.md): such a beginning is recorded only once the store is durably past it.

## What it cost

Nothing more.
