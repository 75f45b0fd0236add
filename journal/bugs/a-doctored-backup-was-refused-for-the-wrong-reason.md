# A doctored backup was refused for the wrong reason

- Kind: weak check
- State: fixed
- Test: `audit.TestABackupThatBringsItsOwnTrusteesIsNeitherVerifiedNorInstalled`

## How it showed

In a full run of `make mutants` at ef968b82, the planted bug `backup-brings-trustees` survived a test that it named.

## What caused it

The test added a fourth trustee. A quorum of two is no majority of four, so the charter was refused as invalid before its fingerprint was compared.

## How it was fixed

The keeper takes the place of a trustee, so the charter is valid and only its fingerprint is wrong.
The planted bug is caught again.

## What it cost

Nothing.
