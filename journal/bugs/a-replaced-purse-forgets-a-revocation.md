# A replaced purse forgets a revocation

- Kind: security
- State: fixed
- Test: `ledger.TestARevocationAtAPurseOutlastsThePurseAndItsSigner`

## How it showed

A model acting as a tester found it, in the last release too. With home out of reach, a second phone revoked a stolen key at the purse. That phone was later retired, and the purse replaced. The stolen key paid from the new purse.

## What caused it

Home never hears of a revocation at a purse, and goes on listing the key. The next purse takes the revocation over only if one of its founders or the region's registrars made it.

## What was tried

To take over every revocation would let a thief of home's checkpoint keys found a purse with a key of his own, and there bar hers from the purses that follow.

One fix was built and undone: take over a revocation whose signer home names among her revoked keys. It passed this bug's test, and failed `ledger.TestALoadNeverLandsInAPurseThatNoKeyCanOpen`.
A key that she has revoked at home may be the stolen one, whose thief revoked hers at the purse. Her own key was then barred from every later purse. The purse sees the same orders in both stories.
On paper, to take over nothing that would bar every founder meets both tests. But home's list of revoked keys rests on its checkpoint keys, so their thief could name his own key there, and bar one of hers for good.
Left to try: tell home of each revocation at a purse, so that one place orders them.

## How it was fixed

[A purse reports home](../purse-reports.md), from the switch to level 4. Meanwhile the key is barred from all her purses in that region.

## What it cost

A phone's thief can force one visit to the registrars. A revocation from before the switch is not reported, so make it at home too.
