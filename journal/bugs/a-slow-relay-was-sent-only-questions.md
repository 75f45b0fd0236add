# A relay that was slow to answer was sent only questions

- Kind: crash or hang
- State: fixed
- Test: `courier.TestARelayThatIsSlowToAnswerIsStillGivenCargo`

## How it showed

It was found by reading, while [another stall](../links-on-demand.md#three-stalls-that-were-blamed-on-it) was traced. If a relay took longer than three times `relay_after_seconds` over each answer, its link stayed up and it was given no cargo.
Only a sibling's copy of the oldest records got through, and that only from level 2.

By default that is half an hour, and the call would time out first. So it needs a short setting, and a starved relay or a very slow link.

## What caused it

The source asks a relay what it holds every three hops, and sends nothing for that destination until the answer comes. The three hops ran from the question.
So when a slow answer came, the next question was already due, and went first.

## How it was fixed

They run from the first turn that cargo has after the answer.

## What it cost

What a relay has lost is noticed one round trip later.
