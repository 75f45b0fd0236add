# A relay with no room still drew the cargo

- Kind: crash or hang
- State: fixed
- Test: `courier.TestCargoGoesRoundARelayThatHasNoRoom`

## How it showed

A relay whose disk was low went on saying whom it reached. Its neighbour offered it the same parcel for ever, though another way was open.

## What caused it

Held cargo went only to the best placed peer, and that choice stood whatever came of it.

## How it was fixed

Cargo that has had no acknowledgement for half an hour also goes to each other peer in turn.

## What it cost

Such cargo is half an hour late, and some of it travels twice.
