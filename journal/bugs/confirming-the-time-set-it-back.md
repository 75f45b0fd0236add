# Confirming the right time set it back, and expired orders

- Kind: wrong answer
- State: fixed
- Test: `clock.TestConfirmingADateThatTheClocksBearOutDoesNotSetItBack`

## How it showed

In an independent review. Three clocks were in touch, half a minute apart, and the time that was confirmed was a minute old. The date went back to the slowest clock, which ended the era.

## What caused it

With fewer than five clocks, a range of dates is borne out. The date went to the one nearest to what the operator had typed.

## How it was fixed

The operator's word still has to agree with the clocks. The date then moves only as far as they all ask.

## What it cost

Nothing.
