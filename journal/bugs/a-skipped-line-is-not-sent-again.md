# A line that the peer skipped counted as told

- Kind: crash or hang
- State: fixed
- Test: `courier.TestALineThatIsSkippedIsSentAgain`

## How it showed

An independent review found it. A peer that was not ready for its line went without the acknowledgement until the two traded again, and kept its records as unsettled.

## What caused it

Any receipt but "over quota" counted as delivery, and a call sent each line only once.

## How it was fixed

A peer is told only by a receipt that skips nothing. Otherwise the line follows the next hello.

## What it cost

One line for each hello, while the peer skips it.
