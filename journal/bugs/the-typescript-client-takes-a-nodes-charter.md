# The TypeScript client takes a node's charter

- Kind: security
- State: fixed
- Test: `typescript.TestTheClientTakesOnlyACharterThatTheTrusteesSigned`

## How it showed

Its README admits it. In the test, a node's charter names another host for the wallet, and the client takes it.

## What caused it

`open` is given the authority's certificate, and nothing by which to know the trustees.

## What was tried

The payee's address no longer comes from a node. To verify the rest, `open` needs the founding charter, which no program now gives it, and a second implementation of amendments. That was judged on paper, and not written.

A default deadline for its orders was also judged on paper. Signing again under a saved id would then give other bytes, where a shop relies on getting the same order. The Go client's `Send` sets none either.

## How it was fixed

`open` needs the cooperative's charter file. It verifies that, and then each later amendment that a node gives, against the trustees of its time.

## What it cost

A shop's program must give `charter`. The client checks an amendment's network, number and signatures, and not the hash that it amends, so it cannot tell two branches of a fork apart. A node can still withhold an amendment.
