# A spare that led kept a crossed swap unsigned

- Kind: crash or hang
- State: fixed
- Test: `node.TestASpareGivesUpTheLeadWhileANodeThatIsBehindRefusesIt`

## How it showed

In seed 3370946468000206, at ac5a8200, a region had swapped in two spares. Node 5 was catching up on an empty disk when a rotation crossed the swaps, and a spare took the lead. Node 5 never caught up, and no cargo left. Local payments went on.

## What caused it

Node 5 heard of the amendment as news. That names the dead nodes, and only a swap that is signed again would name the spares, so it refused the leader. To sign one took all three of the trustees' nodes, and node 5 had first to apply it.

## How it was fixed

A spare that neither an amendment nor a signed standing swap names has the gravest penalty, so it hands the lead to a node that all know.
To take the spare on its earlier swap was the other way, and retired keys can sign one of those.

## What it cost

One handover. A node that is behind still refuses the spares until its ledger has the swaps, so it needs one of the trustees' nodes to be up.
