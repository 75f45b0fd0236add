# Busy hosts shut out the phones behind one address

- Kind: crash or hang
- State: fixed
- Test: `door.TestAHostWithManyDialsTakesTurnsAndIsEvictedFirst`, `door.TestMembersDoNotNoticeTwoSilentNodes`

## How it showed

In a review of [the backlog](../backlog.md), twenty hosts each kept one dial waiting. An address with a hundred phones behind it had one turn in a thousand, and would never have had another.

## What caused it

A host's further dials were let in only when no host's first was waiting. Once it had one such dial, all its later ones joined that line too.
So overload, or a stranger with enough addresses to keep the door busy, shut out a whole carrier's members for as long as it lasted.

## How it was fixed

One turn in sixteen goes to the hosts that have further dials, in rotation.

## What it cost

Hosts that dial without end can take that sixteenth from a crowd. It was not measured under load.
A dial that has fallen behind still waits for as long as newer ones keep the door full, so a client must give up and dial again.
