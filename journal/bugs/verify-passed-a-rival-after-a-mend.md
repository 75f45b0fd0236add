# After a mend, `verify` showed a rival amendment like a true one

- Kind: wrong answer
- State: fixed
- Test: `cli.TestVerifyTellsARivalFromATrueAmendmentEvenAfterAMend`

## How it showed

In an independent review. Of a rival that former trustees could still sign, it said only that a quorum of trustees had signed it.

## What caused it

It warned only if the charter called the amendment a fork, and after a mend the charter passes over all earlier ones.

## How it was fixed

It compares the amendment with the one in force, and says if they differ.

## What it cost

Nothing.
