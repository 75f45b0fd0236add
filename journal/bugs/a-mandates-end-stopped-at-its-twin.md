# A mandate's end stopped at its twin

- Kind: lost data
- State: fixed
- Test: `cli.TestAnOrderAboutAMandateIsSentWhateverBecomesOfItsTwins`

## How it showed

A tester, which was a model, ended a mandate that 0.4 had given in two spellings, while the follower was away. The command said that the order was in force, and the payee then collected.

## What caused it

The other spellings were ended first, and the first `not_copied` was returned as the command's answer. Her own order was never signed. `mandate give` did the same.

## How it was fixed

Every end and her own order are sent, whatever became of those before. The command fails unless all are done.

## What it cost

With the follower away, it waits once for each spelling.
