# Phones that had finished paying evicted the operator's connections

- Kind: load
- State: fixed
- Test: `fair.TestRetiredPermitsGoBeforeThoseOfTheCallerWhoHoldsMost`

## How it showed

In `drill flood --phones --down 2` at full size, imports stopped for 85 s. They did so from the second in which the three nodes' connections were full, though members hardly waited.

## What caused it

A full node evicted from the host that held most, and only among equals did it prefer a connection that had its receipt. Each phone holds one.
So any address with two, such as that of an unload, a backup follower or a carrier's NAT, lost connections that it was using, while thousands of finished ones stayed.

## How it was fixed

A connection that has its receipt now goes first, whoever holds it.

## What it cost

While a stranger keeps a node full, a member's connection is closed soon after her receipt, so her home screen may need a new one.
