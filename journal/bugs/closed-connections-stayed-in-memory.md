# Closed connections stayed in memory, and a besieged node took no payment

- Kind: load
- State: fixed
- Test: `httpd.TestAConnectionThatClosesWithAStreamOpenIsFreed`, `httpd.TestHTTP2IsClosedOnceItHasNoStreamForLong`

## How it showed

In `check/run -seed 1542585619 siege`, 15,000 connections from 64 addresses kept a node of two cores from taking a member's payment for
over 12 s. It fell behind its log and said "unavailable". A second run, with a profile, took 17.8 s and reached 1,848 MiB.

## What caused it

Memory, and not turns. The live heap grew to 1,218 MiB, which with stacks is past Go's limit of 1,331. The collector then ran without pause, took 58% of
the processor, and made whoever allocated help it, consensus included.

Twenty seconds after the strangers had left, 700 MiB were still live. When a connection of HTTP/2 closes, `net/http` stops its idle timer and then
closes its streams, and closing the last starts the timer again. So each connection that ended with a stream open was kept for a minute, with all its buffers,
and no limit counted it. To evict one freed nothing. The rest of the heap was [connections that were counted only by number](the-limits-on-strangers-did-not-add-up.md).

## How it was fixed

`net/http` has no idle timer. The timer that drops a connection whose streams are overdue also drops one that has had none for a minute, and is stopped for good when it closes.

With both fixes the same seed kept promise 63: the slowest payment took 4.9 s, and the peak was 1,165 MiB.

A node that must also apply a flood can still be kept waiting. In one trial, with five nodes and the check on eight cores, three sieges were laid to one node during `flood`.
Its slowest payments took 6.6, 3.8 and 14.2 s, while the collector had 1% of the processor. The cause of that was not found.

## What it cost

An idle connection of HTTP/2 is closed without a GOAWAY frame. The Go client closes its own sooner.
