# Idle sockets on the peer port kept nodes from reconnecting

- Kind: security
- State: fixed
- Test: `transport.TestAStrangersIdleSocketsDoNotKeepAPeerOut`

## How it showed
With 256 sockets open to a node's peer port, and nothing sent, a stranger had every connection from the region's other nodes closed at once.

## What caused it
Connections that had yet to prove a key had 256 places, and the first to come kept them.

## How it was fixed
They wait in a `lobby`. A newcomer always gets a place, from the host that holds most. Only a stranger at the peer's own address, or at
hundreds of others, can still displace it, and must open 256 connections within each of its handshakes.

## What it cost
Nothing.
