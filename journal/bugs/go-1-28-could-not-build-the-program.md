# Go 1.28 could not build the program

- Kind: crash or hang
- State: fixed
- Test: `house.TestTheManualInstallsWithTheGoOfTheModule`

## How it showed

A tester, which was a model, built with the tag of Go 1.28. Pebble's hash tables did not compile, though the manual offered `go install` to anyone with Go.

## What caused it

That library reads the runtime's insides, and so shuts out each Go that it has not been tried with. Its newest version does too.

## How it was fixed

The manual's command names the module's toolchain, as the release build does. `go.mod` can ask only for a later Go, and the library's tag `untested_go_version` would risk the ledger's store.

## What it cost

Go may fetch that toolchain. A bare `go build` with Go 1.28 still fails.
