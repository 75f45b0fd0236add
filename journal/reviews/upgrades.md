# Review: upgrades, and nodes that disagree

The reviewer wrote none of the code. It followed the runbook and the changelog on real nodes beside the real program of e1dfa224, and then read the changes to the ledger, the node, the store and the formats.

## Found

| Bug | State |
|---|---|
| [A disputed node answered again once it was put back on the previous release](../bugs/a-disputed-node-answered-once-put-back.md) | Fixed |
| [A look-up gave a refusal that only one node had made](../bugs/a-look-up-gave-one-nodes-refusal.md) | Fixed |
| [The last old node gave up its ledger with no operator's word](../bugs/the-last-old-node-gave-up-its-ledger.md) | Fixed |
| [An operator could not decide for an old node](../bugs/an-operator-could-not-decide-for-an-old-node.md) | Fixed |
| [An activation that a restore had forgotten still switched the network](../bugs/a-forgotten-activation-switched-the-network.md) | Fixed |
| [Two alarms stopped the restarts of an upgrade](../bugs/alarms-stopped-a-rolling-upgrade.md) | Fixed |
| [Keys that left home at level 1 do not reach a purse after the switch](../bugs/keys-of-level-1-do-not-land-after-the-switch.md) | Open |

Most lie in the step after the one that was tested: what an operator does next, once a node has stopped or a region has activated.

## What held

- **No ungated rule was found.** The fixtures keep only the fewest logs that cover e1dfa224's code. So every log was recorded again, from its tests and from 30 new seeds of its simulation, and none was dropped for repeating another.
  The 4,809 that it replays and audits cleanly, with 249,343 entries, gave the same answers, digests and outgoing cargo under the new program.
- A node that came back to an activated region on the old program, with an old or an empty disk, stopped or waited, and said why. On the new program it caught up.
- Nodes went back after a follower was allowed and a key was rotated. Either release added to the other's backups, until the activation. The old command line paid and audited until the switch.
- A follower waited beside old nodes. Its copy, made across the activation and the switch, restored the region.
- Before anchors were turned on: drives from before and after the switch landed out of order, at a region that had not heard of it. A backup of e1dfa224 restored a region of a switched network, and the trustees were
  stopped from signing a lift that left out a forgotten cap. Both deep audits passed.
- With one build, two odd nodes healed by themselves. With no three agreeing, none answered until an operator chose. Two upgraded nodes that differed from three old ones stopped.
- The simulation activates and switches in its storms, and plants a replica that strays. All its nodes run one program, so only the drills and the tests on real processes mix two.

## The drills

They shared eleven cores with other work, at load averages of 90 to 300, so their latencies mean little.

| Drill | Result |
|---|---|
| `upgrade`, full size, before anchors | Every promise kept, and no replica differed. 1,353 payments were unanswered, against 312,343 acknowledged. The drill had fallen behind, and sent none of those |
| `upgrade`, full size, with anchors | Stopped after seven minutes, for the open bug |
| `flood --phones --old`, scale 0.05 | Every promise kept, but the flood was over before the activation. Only `activated_at_percent` shows that |
| The same, scale 0.3 and 400 payments a second | Every promise kept, and nobody unanswered. It activated at 81%. Tills lost 613 feeds during the restarts, and their p99 was 3.4 s |

## Not tried

Regions that are really weeks apart, the pages by hand beside old nodes, and a fork of the charter across the switch.
