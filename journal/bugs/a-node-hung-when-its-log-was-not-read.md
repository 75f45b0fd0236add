# A node hung when its log was not read

- Kind: crash or hang
- State: fixed
- Test: `cli.TestANodeLogsThoughNobodyReadsAndOutlivesABrokenPipe`, `logqueue.TestAStalledReaderCostsOneShortWaitAndIsToldWhatItMissed`

## How it showed

A model acting as a tester stopped the readers of three nodes' standard error, and had the leader hand over. Nobody could pay. A node whose reader ended was killed at its next line.

## What caused it

The log went straight to standard error, and consensus logs under its lock. Go ends a process whose standard error is a broken pipe.

## How it was fixed

A node, the follower, the webhook forwarder and the USSD gateway log through a queue, and ignore SIGPIPE. A line is still waited for, so that a crash loses none, but for 20 ms at most, and not while the reader is behind.

## What it cost

Beyond 4,096 unread lines the rest are dropped, and the log later says how many. A service that ends waits up to two seconds for its reader.
