# An island with only a boat reached only its ports of call

- Kind: crash or hang
- State: fixed
- Test: `courier.TestAnIslandWhoseBoatCallsAtOnePortTradesWithAll`, `cli.oneport.txtar`

## How it showed

Payments between such an island and any region where its boat did not call stayed pending for ever.

## What caused it

A harbour passed on other regions' parcels that came by link, but not those on a drive.

## How it was fixed

`courier unload` hands those to the harbour too, which keeps them as a relay. It tells its peers that it has a way to the island, and loads what they send on the next drive.

## What it cost

An unload reads and sends more, and the harbour's disks hold those parcels, within each source's quota.
