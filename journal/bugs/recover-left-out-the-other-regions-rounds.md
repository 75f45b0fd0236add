# `recover` left out the other regions' rounds

- Kind: wrong answer
- State: fixed
- Test: `cli.recover.txtar`

## How it showed

A tester followed "Losing a whole region". `recover` exited 0 and the audit was exact, and the manual said that the recovery loop had then ended. No other region had taken a round.

To see whether that matters, the stories of losses were played with rounds only in restarted regions. In `refund whole reopened:1 pay` the trader then kept more than the price,
and in `refund whole exports:2 reopened:2` he was out of pocket. The audit of the supply cannot see what members owe each other.

## What caused it

`recover` takes the rounds of its own region. Its help and the manual spoke of the whole loop, and its last words named no step elsewhere.

## How it was fixed

Its last words, its help and the manual now say that every other region takes its own rounds.

## What it cost

Nothing. `recover` still cannot see whether the others have taken them.
