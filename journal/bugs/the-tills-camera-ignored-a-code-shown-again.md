# The till asked for a code again, and its camera ignored it

- Kind: crash or hang
- State: fixed
- Test: `web.TestTheTillsCameraReadsACodeAgainWhenItIsShownAgain`

## How it showed

After a lost answer the till said to scan the same code again. Nothing happened when the trader did.

## What caused it

The camera reported only a code that differed from the last.

## How it was fixed

It forgets a code that has been out of view for ten frames.

## What it cost

Nothing. A code that is sent twice is paid once.
