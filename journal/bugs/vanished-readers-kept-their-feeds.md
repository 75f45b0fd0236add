# Vanished readers kept their feeds

- Kind: crash or hang
- State: fixed
- Test: `httpd.TestTheKernelGivesUpOnAClientThatHasVanished`

## How it showed

A tester, which was a model, took a traveller's address away eight times while she watched her purse. Two minutes later all five nodes still answered her new feed with `busy`.

## What caused it

A write that fits the socket's buffer counts as taken, and the kernel tries again for a quarter of an hour.

## How it was fixed

The listener has a `TCP_USER_TIMEOUT` of a minute, which its connections inherit, and the shipped HAProxy's has the same. Five seconds would end sound connections on a bad radio link. To evict the oldest feed for a newcomer would let two of a member's devices evict each other for ever.

## What it cost

No system call for a connection. A dead feed still holds its place for about a minute.
