# A stolen phone came back, if its region was restarted twice before the corrections

- Kind: lost data
- State: fixed
- Test: `audit.TestARevocationOutlastsASecondRestartBeforeTheCorrections`, `audit.TestAFreezeOutlastsASecondRestartBeforeTheCorrections`, `audit.TestAKeyThatAHeldLoadNamedIsOfferedAfterARollbackAndACure`, `audit.TestWhatAThiefRevokedAfterTheLastLossIsNotOfferedToTheTrustees`

## How it showed

An independent attack on [an earlier fix](a-loss-that-voided-keys-revived-a-stolen-phone.md) found it. Skerry was rolled back, and forgot a revocation or a freeze. Before anyone had confirmed, its keys were cured.
`corrections` found nothing to stop, even with `--unproved`, and the account and its purse were emptied. So it was after a cure and two rollbacks.

## What caused it

What void keys had said was offered only if the last loss was no earlier than the last cure, and only until the next loss. A loss before the cure is as bad: the new keys cannot say again what home has forgotten.

## How it was fixed

Each name keeps the generation that first gave it. What void keys said before a loss is listed as doubted, whichever of the two came first and whatever follows.
What they said after the last loss is not, since home cannot have forgotten it.

## What it cost

The row of a name holds a generation, where it held 1. A doubted name stays in later confirmations, so after another loss the trustees may be asked about it again, if that key may still spend.
