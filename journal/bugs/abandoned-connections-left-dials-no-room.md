# Abandoned connections left dials no room to wait

- Kind: load
- State: fixed
- Test: `httpd.TestAnAbandonedConnectionGivesWayToDialsThatWait`

## How it showed

In `drill flood --phones --down 2`, scans gave up while the two nodes [caught up](../return.md), and evictions rose to three for each phone.

## What caused it

A browser closes no idle connection. Spare hedges, and phones that a node had sent elsewhere, counted as in use for up to a minute. A full node evicted waiting dials before them.

## How it was fixed

A connection is retired if it brings no request in two seconds, or if its scan is sent elsewhere. After 15 idle seconds any other ranks with the dials that wait.

## What it cost

At a full node, a member who thinks for over 15 s may need a second handshake.
