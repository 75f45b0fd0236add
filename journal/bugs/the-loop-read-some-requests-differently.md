# The loop read some requests differently

- Kind: wrong answer
- State: fixed
- Test: `api.TestEveryGenerationThatARequestNamesIsJudgedWhicheverWayItComes`, `api.TestAFeedTakesAParameterWithNoValueForAnEmptyOne`

## How it showed

A model acting as a tester sent the same requests to the old front and the new. An order with two `Region-Generation` headers was carried out though the second was later
than the node's books, unless it came in pieces. An empty header was ignored. And `/live?after=1&history` got `stale_cursor`. No release had these.

## What caused it

The loop showed a route only the first value of a field. Feeds had moved to a reader of queries that takes a name with no value for `true`.

## How it was fixed

A route can ask for every value of a field. Feeds read their queries with `net/url` again.

## What it cost

A small map for each feed that opens.
