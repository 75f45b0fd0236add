# Shutdown returned while its address was in use

- Kind: crash or hang
- State: fixed
- Test: `httpd.TestShutdownReturnsOnlyOnceTheAddressIsFree`

## How it showed

On starved cores, a test of `api` failed once with "address already in use". Several stop a server and start another at its address at once.

## What caused it

The listener was closed by a goroutine that nothing waited for. The first guess, that two tests had drawn one address, is unlikely: there are four billion.

## How it was fixed

`Serve` closes the listener itself, and `Shutdown` waits for it. The tests also wait for a `Serve` that had yet to begin.

## What it cost

Nothing.
