# Three old machines can sign where no news has come

- Kind: security
- State: open
- Test: `audit.TestThreeMachinesThatLeftServiceForgeNothingAtARegionThatHeardNothing`

## How it showed

The model that built spares foresaw it. Skerry swaps two nodes out, the trustees name the spares, and a third is swapped. Holm has heard of none of it, and credits a payment that the three old machines sign.

## What caused it

Holm's charter still names them, and each left with the key that it names. Three ordinary replacements do the same.

## What was tried

A region may swap only twice before the trustees act. A model weighed the rest, and tried the third on throw-away code.

| Option | Verdict |
|---|---|
| Refuse the third swap until every region has the news | It gains nothing. A dead machine has its key whether or not it is swapped, and Holm hears of neither |
| Holm demands four signatures, or recent ones | Trade would stop with two nodes down, or after a long split |
| The amendment that takes a second machine out must rotate the other keys | It refuses the test's amendment. But a third machine that dies before the trustees act still has its key, and that is the usual order in a split. A dead node's successor would wait for restarts of the rest, and 15 of 40 simulated stories had an amendment refused |
| At each new epoch, every node signs over its key to a fresh one, and erases the old | **It would work,** with no trustee: a machine that leaves later has no key of an epoch in which the first two served. Only three that leave at once would remain, which is a theft of the region. Not built: every quorum would carry such a chain, for all verifiers to check |

This was first listed as a limit that no design could remove. The last row shows that it is not one.

## Known issue

Wipe or destroy old machines. If two cannot be accounted for, rotate the keys before a third leaves, since a node deletes its retired secrets (`home.TestRetiredSigningSecretsAreDeletedButNoneThatMayBeNeeded`).
If three may be in other hands, cure the region as for stolen keys. The cap on inflow bounds the loss.
