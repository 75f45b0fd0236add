# A purse can stay abroad, though its owner was told that it would come home

- Kind: wrong answer
- State: open
- Test: `audit.TestARecallMadeAfterARollbackIsNotTakenForAnOldOneAfterACure`

## How it showed

A tester foresaw it, and a test bore that out. Home is rolled back past a load that had arrived, Ada asks for her purse, and home is then both restarted and cured of stolen keys. The purse stays.

Two fixes name other ways to the same end, which have no tests: [a forged later load](an-old-recall-took-a-later-load-after-a-cure.md), and [a homecoming behind 16 others, or overtaken](a-second-request-left-a-recalled-purse-abroad.md).

## What caused it

After a cure the purse cannot trust its own note of the last recall. So it drops one that seems older than a load, and a forgotten load looks newer than it is.

## What was tried

Without that rule the purse comes home, but [an old recall takes the next trip's load](an-old-recall-took-a-later-load-after-a-cure.md). Holding to it only while the purse is in doubt fails in the same way.

Still to try: a recall that carries its date, or an answer that makes home ask afresh.

## Known issue

If a member asks for her purse just as her region loses history and is also robbed of its keys, or in a few rarer restores, the money can stay in the purse. None is lost, and asking again brings it home.
