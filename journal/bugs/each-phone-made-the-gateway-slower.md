# Each plain phone made the gateway slower for all

- Kind: load
- State: fixed
- Test: `ussd.TestPhonesShareNoFolderUnlessTheirNumbersEndAlike`

## How it showed

Making keys for 4,500 phones from a file took 36 s on four cores, and a second run, which writes nothing, took 117 s.

## What caused it

Each durable read or write lists its file's folder, to find recovery copies, and all phones were in one. A callback reads and writes the same way.

## How it was fixed

A new phone's file goes in a folder that is named for its last three digits.

## What it cost

Files of 0.3 stay where they are, and are as slow as they were. A gateway of 0.3 does not see the newer ones.
