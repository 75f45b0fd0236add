# A client that closed its sending half got no receipt

- Kind: load
- State: fixed
- Test: `httpd.TestAClientThatClosesOnlyItsSendingHalfIsAnswered`

## How it showed

A model acting as a tester sent 100 payments so. Each was carried out, and answered `unknown`. No release had this.

## What caused it

[Shedding the work of callers who have left](work-went-on-after-its-caller-had-hung-up.md) took such a client for one. A node cannot tell them apart without writing.

## How it was fixed

A request goes on for five seconds after its client stops sending, which is as long as a payment or a read may take.

## What it cost

Long work goes on for those five seconds after a true hang-up.
