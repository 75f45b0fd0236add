# A peer's lost volume hid a revocation

- Kind: security
- State: fixed
- Test: `audit.TestARevocationIsOfferedThoughThePeerHasLostItsProofOfThePurse`

## How it showed

It was a lead from a model acting as a tester, and showed on ledgers in memory. A restore forgot a purse's first load and a revocation. The purse's region still listed the revocation, but had lost the volume with home's signed words. No stop was drafted.

## What caused it

A peer's word about a purse that home does not know was dropped unless it came with a proof.

## How it was fixed

If the confirmation is partial, such a stop is put to the trustees as unproved.

## What it cost

A captured peer that claims a lost volume can put more questions to the trustees. A revocation that only the lost volume names is still unknown.
