# A relay that lied swallowed others' cargo

- Kind: crash or hang
- State: fixed
- Test: `courier.TestARelayThatSwallowsCargoIsGoneRound`, `courier.TestOverdueCargoTriesEachPeerInTurnAndKeepsTheOneThatDelivers`

## How it showed

One region said that it reached a destination, took the parcels, and delivered none. An honest chain of links stayed unused.

## What caused it

Routes rested on what peers said, and nothing checked it.

## How it was fixed

When the destination's own statement has acknowledged nothing for half an hour, a sample goes to each other peer in turn, and the one that delivers gets the rest.

## What it cost

Such cargo is half an hour late, and some of it travels twice.
