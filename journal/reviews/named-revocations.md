# Review: named revocations, through restores, rotations and cures

An independent review, as a fraud examiner, of the rule that a key is stopped only if its home named it. One stolen phone was followed through 108 stories:
six ways to have a purse, six things that may befall either region meanwhile, and three ways to lose history. In 61 it could still spend after the first corrections. Now it can in none, if the trustees take the unproved stops.

## Found

- **Void keys lost revocations in silence.** One routine rotation before a rollback was enough, even where home knew of the purse. [Fixed](../bugs/a-loss-that-voided-keys-revived-a-stolen-phone.md).
- **A rolled-back home wiped out the purse's memory of a freeze.** [Fixed](../bugs/a-rolled-back-home-thawed-the-purse-that-knew-of-a-freeze.md).
- **Short hashes can be made to collide.** That locks nobody out, since it takes some 2⁶⁰ tries to match another's key. But a thief's own pair buried his revocation. [Fixed](../bugs/two-keys-with-one-hash-buried-a-revocation.md).
- **A forged load hid a purse.** [Fixed](../bugs/a-forged-load-hid-a-forgotten-purse.md).
- The planted bug `forgotten-load-stops-no-key` survived, since the corrections now read a load's names for themselves. It is planted in the load now, and caught.
- The deep audit passes a backup that drops a name which home has forgotten. [Fixed](../bugs/a-doctored-backup-can-drop-what-only-a-purse-remembers.md).

Someone else then attacked those fixes. [A second restart](../bugs/a-second-restart-revived-a-stolen-phone.md) or [a halt](../bugs/a-revocation-behind-a-halt-was-dropped.md) still lost a revocation,
and [a true thaw was undone](../bugs/a-thawed-account-was-frozen-again-by-a-stop.md). All three are fixed.

## Held, and now tested

- Pages that are cut short by many stops, or by the proofs of many purses, lose and repeat nothing.
- A stop that passed an account by does not excuse it after the next loss.
- The deep audit tells a stop's freeze, its demand for a recovery and its hashes apart, for an account with two keys.

## The proof about caps

It holds. The two histories leave the same books everywhere, and every remedy needs a record that is outside the lost disks. It assumes that the trustees do not
remember what they signed, and says so. A region that took nothing until a cap was stated would catch trustees who merely overlook one, but not those who have forgotten it.

## Changed tests

| Test | Verdict |
|---|---|
| `TestARollbackStopsNoKeyThatWasGivenBeforeTheTrusteesRestart` | Stricter: the same balances, with no second recovery. |
| `TestAKeyThatASecondRestoreForgot…` | As strict. It now checks that there are two records. |
| The test of every field | It lost nothing, but excuses three fields of a stop. `TestAStopThatWasNotCarriedOutAsSignedIsFound` now doctors each. |
| `TestNoSignedFieldOfADraftOrder…`, and the vectors | As strict, with the new fields. |
| `TestABackupThatWouldExcuse…` | As strict: exactly one row is still doctored. |
| `TestAForgottenPursesFreezeStopsNoStranger…` | Sound. |
| `TestAForgottenLoadStopsNoStranger…` | It still could not fail, since no stop was drafted. Its load now names the stranger's key. |
