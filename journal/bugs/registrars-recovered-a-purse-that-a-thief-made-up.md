# Registrars could recover a purse that a thief had made up

- Kind: security
- State: fixed
- Test: `audit.TestRegistrarsCannotRecoverAPurseThatAThiefMadeUp`

## How it showed

After the cure, and before the corrections, a recovery gave the thief back a purse of 500 that he had forged.

## What caused it

Any purse that home left out was taken for one that it had forgotten.

## How it was fixed

It can be recovered only if home has at some time lost part of its books.

## What it cost

True money that was paid into a made-up purse can be moved only by the trustees, unless a member at home has that number. If home has ever been restored, the registrars must still judge.
