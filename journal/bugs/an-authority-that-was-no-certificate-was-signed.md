# An authority that was no certificate could be signed

- Kind: crash or hang
- State: fixed
- Test: `charter.TestAnAuthorityThatNoClientCouldUseIsRefused`

## How it showed

In an independent review. A draft made by hand gave half a file as the new authority. Signers are shown only its hash, and regions applied it. A client with that charter can reach no node.

## What caused it

Only `amend` read the file, and a draft need not come from there.

## How it was fixed

Signers and regions refuse an amendment whose authority holds no certificate that a client would take.

## What it cost

A charter that holds such an amendment no longer opens.
