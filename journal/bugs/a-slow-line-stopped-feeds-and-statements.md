# A slow line stopped feeds and statements

- Kind: crash or hang
- State: fixed
- Test: `client.TestAPageThatIsArrivingSlowlyIsNotAskedForAgain`, `client.TestAFeedThatIsArrivingSlowlyIsNotSilent`, `cli.TestAPageOfAStatementIsAsLongAsTheLineAllows`

## How it showed

A model acting as a tester asked for a statement of 1,000 lines at 256 kbit/s, and it exited "busy". At 128 kbit/s a feed with a backlog got no further.

## What caused it

The Go client took an answer that was still arriving for silence. It asked all five nodes for the page, and the copies shared the line. A feed's watchdog waited for a whole line of text, but a TLS record can take longer than that allows.

## How it was fixed

Bytes on the node's socket count as a sign of life, unless it owes another answer that they may belong to. A statement also sizes each page to a quarter of its timeout.

## What it cost

A page of more than 16 lines leaves a silent node after 750 ms, and not 150. Several long reads at once through one client can still be repeated on a slow line.
