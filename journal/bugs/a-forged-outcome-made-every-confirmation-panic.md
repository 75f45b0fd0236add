# A forged outcome made every confirmation panic

- Kind: crash or hang
- State: fixed
- Test: `ledger.TestAnOutcomeDecidesNothingOfAnotherGenerationThanItsRoots`

## How it showed

In the adversary's story nodes/30, a thief's outcome settled a stranded export under a root of the present generation. From then on the ledger panicked whenever it was asked to confirm its trade with that region, which the trustees need for corrections.

## What caused it

A closed generation stands in later roots as zeros, so such a root vouches for none of its exports. The ledger took the outcome all the same, and a confirmation later tried to prove the export under that root.

## How it was fixed

An outcome that decides an export of another generation than its root's settles nothing, and halts its stream. No honest region writes one.

## What it cost

Nothing.
