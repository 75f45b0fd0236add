# A test had one minute in which to fill a node

- Kind: weak check
- State: fixed
- Test: `api.TestAHostWithManyConnectionsCannotEvictAnotherHostsBusiest`, `httpd.TestBusyConnectionsHave320MiBByDefault`

## How it showed

Under the race detector at a load average of 130, the test waited in vain for an eviction. Stopped for nine tenths of the time on a busy machine, it had not even made its requests after nine minutes.

## What caused it

It filled the node with 10,000 answers that nobody read. The node rightly resets such an answer after a minute, so a machine that made fewer than 170 requests a second
could never fill it. The test was asserting speed.

## How it was fixed

The room can now be set, like the number of connections, and the test fills 6 MiB in the same proportions. Starved in the same way, it passes in 70 s. With the room shared by
connection, or with all hosts taken for one, it fails every time, as the old one did. The second test holds the default to its size.

## What it cost

Nothing.
