# An excuse stops at a named node without saying so

- Kind: wrong answer
- State: fixed
- Test: `cli.TestAnExcuseThatFailsAtANamedNodeSaysSo`

## How it showed

A tester of [a fix](an-excuse-never-reached-a-voter-that-was-being-replaced.md) gave `excuse 5 --also` a node that was down, and was told "busy". With one that had already left, the command said
"the region does not wait for node 5 alone", though it did, and a plain `excuse 5` then worked.

## What caused it

The named nodes are told first, and the first failure ends the command as if it were the region's.

## How it was fixed

The command names each node that did not take the excuse, with its answer, and goes on to tell the others. Its own result is the region's.

## What it cost

Nothing.
