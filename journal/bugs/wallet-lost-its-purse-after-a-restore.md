# After a restore a wallet could never use its purse there again

- Kind: crash or hang
- State: fixed
- Test: `web.TestThePagesBelieveNothingThatARestoreForgot`

## How it showed

A restore forgot a purse, and the next load opened it under another number. The wallet said that the device could no longer use it.

## What caused it

The wallet kept a purse's address for ever.

## How it was fixed

It asks the island each time, and uses the address that it kept only if there is no answer within a second.

## What it cost

One more read whenever a purse is used.
