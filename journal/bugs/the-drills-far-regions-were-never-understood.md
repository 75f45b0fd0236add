# Two attacks of the hostile flood tried nothing

- Kind: weak check
- State: fixed
- Test: `drill.TestFloodKeepsEveryPromiseUnderEveryAttack`

## How it showed
In a full-size `flood --hostile`, an honest member's first export to the neighbour never arrived, and the drill did not call that a failure.

## What caused it
The drill plays its far regions with its own code. Since 0ad9d72 a link's answer has one more list, which that code left out, so nodes hung up on every answer. Then `standings` crowded
no link, and `link-answers` was turned away for the wrong reason. Nothing demanded that any cargo arrive.

## How it was fixed
The answer has the list. The attacks do not end, and the drill fails, unless one of the honest exports has arrived.

## What it cost
Nothing.
