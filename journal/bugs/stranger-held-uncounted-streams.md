# A stranger held a gigabyte of a node with requests that nobody counted

- Kind: security
- State: fixed
- Test: `httpd.TestStreamsThatNeverReachTheHandlerCountAsRequests`

## How it showed
With no key, and 2 MB of HTTP/2 requests that each had a forbidden field, a caller made a node keep 1 GiB.

## What caused it
Requests were counted in our handler. Go's server answers a faulty one itself, from a goroutine that waits for as long as the caller reads nothing.

## How it was fixed
`httpd` reads the frames beneath that server, and counts a stream as a request from the frame that opens it. A connection whose stream has not
reached the handler in 15 seconds is closed.

## What it cost
A client that sends a faulty request over HTTP/2 loses its connection 15 seconds later.
