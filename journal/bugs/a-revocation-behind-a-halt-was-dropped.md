# A revocation was dropped, if an earlier record of its slice halted the stream

- Kind: lost data
- State: fixed
- Test: `audit.TestARevocationBehindAHaltIsRememberedAndTheAuditDemandsNoMore`

## How it showed

A developer found it, while teaching the deep audit which names a purse must hold. Holm archived a slice that named a stolen key, after a record that halted the stream.
Skerry was rolled back. No stop was drafted, and the key emptied the account and its purse.

## What caused it

A halt passes over the rest of its slice. But a fork is just when home may have forgotten what that said.

## How it was fixed

The names in such a slice are kept, though nothing else in it is obeyed. A freeze there is still passed over, like any word that has yet to arrive.

## What it cost

A slice that halts its stream may open purses, within the peer's usual limit.
