# A parcel of a format to come jammed a relay

- Kind: security
- State: fixed
- Test: `courier.TestAParcelOfAFormatToComeDoesNotKeepTrueCargoOffARelay`

## How it showed

A relay kept a parcel that its destination called too new, and told the source that it held those records. The true ones never came that way. One retired key is enough to make such a parcel.

## What caused it

The relay took "too new" for a trouble that would pass. But the destination says that before it has checked any signature of the slice.

## How it was fixed

The relay drops such a parcel, like any other that cannot be read. Its source still has the records, and sends them again. A thief who [goes on sending junk](one-key-keeps-true-cargo-off-a-relay.md) is not stopped.

## What it cost

While a destination is behind its source in version, cargo for it is sent to the relay again and again, and after the upgrade it waits for the source's next window.
