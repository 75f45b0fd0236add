# A bridge auditor's review

Someone who wrote none of the code read it as an auditor of cross-chain bridges would, to break one claim: nobody can stop a region,
and the cure for stolen keys cures. They read charter, certificate, cargo, the ledger, the courier, the audit's corrections, and the parts of
the node, the API and the command line that take cargo or show a draft. Each finding was proved with a failing test.

## Found, and fixed

| What | Test |
|---|---|
| Nothing limited what another region's slices wrote, and control records were taken past the floor at which payments stop. Each region now has a budget | `node.TestAPeersControlRecordsCannotTakeTheRoomThatPaymentsNeed` |
| After the cure, every purse that a thief had made up still recorded his refused orders, each with a budget of its own. A purse in doubt now records nothing | `ledger.TestAPurseThatAThiefMadeUpWritesNothingAfterTheCure` |
| `verify` called a certificate under void keys genuine | `cli.TestACertificateUnderVoidKeysIsNotCalledGenuine` |
| Handing in a forged or stranded certificate of a closed stream was answered "already had it" | `api.TestACertificateOfAClosedStreamIsNotSaidToHaveArrived` |
| A draft that kept three stolen keys looked to its signers just like the cure | `cli.TestASignerIsToldWhenACureKeepsStolenKeys` |
| A node's retired key could return, if it had first been put in an office | `charter.TestANodesKeyCannotOutliveItsRetirementInAnOffice` |
| A thief's key in a made-up purse could read members' names for ever | `api.TestAThiefsKeyLearnsNoNamesAfterTheCure` |
| A peer could list a member's key in all its purses. Lookups read every one, and the wallet then asked about each | `api.TestPursesPlantedUnderAKeyHideNoneOfItsOwn` |

A ninth was in the threat model. After a mere rotation, old keys can mint until the new keys' first statement arrives, and can halt the
stream at any time after. A destination cannot know sooner where their time ended, so the document changed and the code did not.

The earlier checks missed these because the signing adversary judges ledgers, and asks where the money is. None of them moves money in a
ledger. They are in what a person is told, in lookups, and in the sum of many entries that are each small.

A peer's budget is counted like an account's: by every replica at apply, and acted on before the log. Stopping all control records when disks
are low would have been simpler, but would hold up honest regions' revocations.

## Tried, and held

By reading, unless a test is named. No way was found to credit or refund twice across a new generation, through cancels, waiting exports or stranded
ones; to pass a cap; to carry a rank, a recall, a halt, a statement's number or a relay's belief through the cure; to halt two honest
regions by replaying their cargo; to make a region write a statement that it cannot read; to panic a node from a link; or to learn
another payment from a certificate or a refusal. A test in which a registrar used up the id of the trustees' draft passed: officers had just been given ids of their own.

## Left

- Until the cure, a captured region can fill another's disks through its purses, since each has a member's budget. One budget for all of a
  region's visitors would let one of them hold up the rest. We [later chose that](fair-shares.md#a-budget-for-a-regions-purses).
- A peer's budget is in memory, so restarting a node lets one more through.
- With 256 purses planted under a traveller's key before their own, the command line needs `--account`. The wallet does not.
