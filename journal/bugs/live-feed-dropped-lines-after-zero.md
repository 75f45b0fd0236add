# `/live?after=0` left lines out and did not say so

- Kind: wrong answer
- State: fixed
- Test: `api.TestAScreenThatAsksForAllAfterLineZeroIsSentOrToldOfEach`

## How it showed

A tester of the clients suspected it, and a test showed it. Of 301 lines the feed sent the newest 16, and no `skip` for the rest.

## What caused it

It took `after=0` for no cursor at all. Our own pages meant that by it, and read older lines by themselves.

## How it was fixed

Only a request with no `after` and no `Last-Event-ID` begins at the newest lines. The pages and the drill's phone now send none until they have a line.

## What it cost

The protocol changed: `after=0` gives up to 256 lines, or a `skip`. A till that still runs the earlier pages reads its whole history, until it is next opened.
