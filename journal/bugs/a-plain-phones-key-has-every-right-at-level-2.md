# Below level 3, a plain phone's key has every right

- Kind: security
- State: fixed
- Test: `cli.TestDataOfLevel2ComesOverTheFloor`

## How it showed

It is what is left of [the gateway's thief](the-gateways-thief-could-take-over-every-account.md). At level 2 a phone's key can add keys and end the limit. The ledger also takes its payment once the limit has ended, so [one that is on its way](a-phone-paid-after-its-limit-was-ended.md) is paid.

## What caused it

The order that confines a key is new in level 3, and the rules of level 2 are frozen.

## What was tried

The gateway encrypts its keys, reads the limit before each sending, and [confines each key](../gateway-keys.md) once its region activates level 3.

## How it was fixed

[The floor](../floor.md): this program never runs level 2.

## What it cost

The bundled 0.3 has the bug until its region activates level 3. A key that was linked before then has every right until the gateway next serves, and confines it.
