# Retired keys can forge an export of their own time that has yet to arrive

- Kind: security
- State: fixed
- Test: `ledger.TestRetiredKeysForgeNoIndexOfTheirOwnTime`, `ledger.TestRetiredKeysForgeNoControlRecordOfTheirOwnTime`, `ledger.TestRetiredKeysPlantNoFalseCheckpointOverTrueRecords`, `ledger.TestABacklogTooLongToVouchForLetsNoForgeryInAndStillSettles`

## How it showed

After a routine rotation, whoever has three of the old keys can sign another export in the place of one that was written before it and is still at sea. It is credited, and the stream halts when the true one comes.

## What caused it

A true certificate under old keys must settle however late, with nothing beside it. Its root is of a size that no statement speaks of, so the destination has only the old keys' word for it.

## How it was fixed

The destination already waited for a statement by the new keys. That statement now gives the root after each record that was written before the
rotation and is not acknowledged. A slice under old keys is taken only if it leads to one of those roots, and its checkpoint can halt nothing.

## What it cost

The formats of the statement and the store rose. Until its peers have what was at sea, a region's statements are 12 bytes longer for each such record, up to 96 KiB.
That is 8,192 records among all its streams. Old cargo beyond those is skipped until the earlier records are acknowledged, or comes again under the new keys.
A slice that ends beyond them is skipped whole. With a backlog to each of 39 regions a stream has room for one or two hundred, so such a boat's old cargo must wait for the next.
