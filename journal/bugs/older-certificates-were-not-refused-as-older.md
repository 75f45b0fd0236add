# Certificates in the last layout were not refused as older

- Kind: wrong answer
- State: fixed
- Test: `cargo.TestWhatTheSecondVersionWroteIsRefusedAsOlder`

## How it showed

Requests for top-ups, statements and confirmations gained fields, and kept the version 2. So what the last version had written was read in the new
layout, and whoever brought it was not told that it was in an older format.

## What caused it

Each of several fixes changed a layout, and none the version.

## How it was fixed

Certificates, statements, confirmations and seals are in version 3, and the store's rows in format 8.

## What it cost

Nothing in version 2 is read, even where its layout is the same.
