# Trustees lifted a fence without the cap that they themselves had signed

- Kind: security
- State: fixed
- Test: `cli.disaster.txtar`, `signing.TestSigningToLiftACapDoesNotExcuseItsLossInARestore`

## How it showed

The trustees capped what Skerry takes from Holm. Skerry was restored from an older backup, and they lifted its fence with no cap in force. Nothing stopped them.

## What caused it

A cap that no other region had heard of was recorded nowhere but on the lost disks.

## How it was fixed

`sign` keeps the last cap that it signed for each pair of regions, and refuses to lift a fence until each has been signed again. A quorum is a majority,
so some trustee who lifts the fence signed the lost cap. [What is left](a-restore-forgets-a-cap-that-nobody-heard-of.md).

An independent review found that signing an order to lift a cap silenced this, though that order might never be carried out. It now counts as any other cap does.

## What it cost

A trustee cannot tell whether the backup has the cap, or another quorum has set it since, and must then sign it again or say `--caps-checked`.
