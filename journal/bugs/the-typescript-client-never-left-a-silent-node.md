# The TypeScript client never left a silent node

- Kind: crash or hang
- State: fixed
- Test: `typescript.TestTypeScript`

## How it showed

A tester, which was a model, gave the client two seconds' patience, and paused one node. Every call went to that node, while four served. Two testers saw that its errors named another node.

## What caused it

A call moved on to the next node only if it had time for another try. Errors named the node by its place in the list that was given, and not in the client's own order.

## How it was fixed

Every try that fails moves on, and an error names the address that was dialled.

## What it cost

Nothing.
