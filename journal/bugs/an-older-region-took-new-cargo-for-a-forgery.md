# An older region took new cargo for a forgery

- Kind: wrong answer
- State: fixed
- Test: `certificate.TestRecordsChangeOnlyWithTheVersionOfSlices`

## How it showed

A tester of the operator's tools found it, with one region at a61b33c8. They traded until a member with a purse there revoked a key. The control stream then stuck, the revoked key
spent the purse, `status` said healthy, and `courier unload` spoke of stolen keys.

## What caused it

Records came to name revoked keys, and the version of slices was not raised. The vectors were rewritten, as they are for any change.

## How it was fixed

Slices are at version 4, so each side refuses all of the other's cargo, and says that it is too new or too old. A test ties the records' bytes to that number, and is not rewritten with the vectors.

## What it cost

Regions on the two versions do not trade at all.
