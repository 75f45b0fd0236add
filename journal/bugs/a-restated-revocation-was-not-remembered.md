# A revocation that a purse learnt from a restatement was not remembered

- Kind: lost data
- State: fixed
- Test: `audit.TestARevocationThatAPurseLearntFromARestatementIsRemembered`

## How it showed

Ada revoked a stolen phone during a split. Holm's streams were then restarted, so it learnt of that only when her home restated the purse. Her home was later restored
from an older backup, and the phone spent both the account and the purse.

## What caused it

Any key that a generation's first word left out was taken as perhaps forgotten, and so could be listed again, even if its home had forgotten nothing.

## How it was fixed

That is so only if home has lost history, or been robbed, since the purse's last word. Otherwise the key is revoked for good.

## What it cost

Nothing.
