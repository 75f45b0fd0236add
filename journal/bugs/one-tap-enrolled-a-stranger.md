# Another site turned one tap into an enrolment

- Kind: security
- State: fixed
- Test: `web.TestATapOnOneSpotEnrolsNobody`

## How it showed

A stranger's site opened an invitation of his own under a newcomer's finger. One tap gave her browser an account in his name, and her own invitation
was then refused.

## What caused it

Enrolment was the one order whose form had no box to tick.

## How it was fixed

It has the same box as every other order, from one shared form.

## What it cost

One more tap, and a second's wait, when enrolling.
