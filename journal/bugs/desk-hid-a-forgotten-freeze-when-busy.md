# The desk hid a forgotten freeze if the region was busy

- Kind: wrong answer
- State: fixed
- Test: `web.TestThePagesBelieveNothingThatARestoreForgot`

## How it showed

On starved cores, a console that was opened just after a restore got 503s, and never listed the freeze that the restore had forgotten.

## What caused it

The desk asked for four seconds, and then showed nothing, which is also what it shows when nothing is forgotten.

## How it was fixed

It asks until it has an answer, and says meanwhile that the island is not answering.

## What it cost

An open desk goes on asking a busy region, with two seconds between its tries.
