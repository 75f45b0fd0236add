# One boat, once, stopped all relaying between two regions

- Kind: crash or hang
- State: fixed
- Test: `courier.TestABoatThatCameOnceKeepsNoCargoFromARelay`

## How it showed

A model acting as a tester had two regions settle through a relay that was switched off between its windows. After one drive had gone between the two, nothing crossed the relay again.

## What caused it

Such a relay knows no routes, so it gets cargo only on a guess. A region made no guess while a boat was its latest contact with the destination, and that never ended.

## How it was fixed

The exception for boats is gone. [Letting it expire](../relay-rules.md#an-old-boat) would not have been enough.

## What it cost

A harbour gives one peer a copy of its cargo for an island that only its own boat reaches. That is a sample at first, and all of it while acknowledgements come, within the peer's quota.
