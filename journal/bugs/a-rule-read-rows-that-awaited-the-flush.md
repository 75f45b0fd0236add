# A rule read rows that awaited the flush, and replicas differed

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestAThawOfAPurseThatItsRunOpenedIsFiledAsOnOtherReplicas`, `ledger.TestAMemberWhomTheSameRunOpenedGetsNoSecondAccount`

## How it showed

In the simulation's seed 6597002811553983910, a node with an empty disk applied two entries in one run, and then differed from the others. The first opened
a purse's successor, and the second thawed it. The node filed the thaw's version under the new purse, and the others under the first of that address.

## What caused it

The rows of accounts, peers and the summary are written by `Flush`, at the end of a run, and each replica ends its runs where it likes. Some rules called methods
of `View` that read those rows, so they saw the state at the start of the run. The version of a setting was one, which no release had.

A search of the callers found others, which 0.3 has too. A named opening that repeated a member of the same run panicked, which stops the store. A cancel for a
retired purse, `Reconsider` and the reading of a stream's shelved records could also see an old row. No failure of those three was seen.

## How it was fixed

The ledger's own view takes an account, a peer and the summary from memory. So a method of `View` gives a rule the same answer wherever the run began.

## What it cost

A pointer in each view.
