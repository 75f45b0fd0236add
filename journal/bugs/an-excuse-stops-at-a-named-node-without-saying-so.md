# An excuse stops at a named node without saying so

- Kind: wrong answer
- State: open
- Test: `cli.TestAnExcuseThatFailsAtANamedNodeSaysSo`

## How it showed

A tester of [a fix](an-excuse-never-reached-a-voter-that-was-being-replaced.md) gave `excuse 5 --also` a node that was down, and was told "busy". With one that had already left, the command said
"the region does not wait for node 5 alone", though it did, and a plain `excuse 5` then worked.

## What caused it

The named nodes are told first, and the first failure ends the command as if it were the region's.

## What was tried

Nothing. It was found after the program had been frozen for the round's last check. The error should name the node, and say to leave it out.

## Known issue

If a node that is named with `excuse --also` is down or has left, the command fails with that node's answer, and tells no other. Nothing is harmed. Leave that node out, and run it again.
