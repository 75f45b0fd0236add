# A drive that was unloaded at a relay parted an export from its cancel

- Kind: wrong answer
- State: fixed
- Test: `api.TestEachNodeOfARelayThatIsGivenAnExportIsGivenItsCancel`, `api.TestARelayIsGivenNoExportWhoseCancelFoundNoRoom`, `api.TestARelayIsGivenNoExportWhoseCancelIsDamaged`, `courier.TestARelayHandsACancelToEachLeaderThatItHandsItsExport`, `drive.TestOneKeysJunkLeavesTheOthersTheirEscort`

## How it showed

A tester of the clients and connectors found it on real processes, with no fault at all. A payment was cancelled before it was loaded, and the drive was unloaded at a third region
with a link to the payee's. The payee was paid 14 times in 15. No money was lost or doubled.

## What caused it

Control and exports went in different requests, and so into the holds of different nodes. Each node hands its hold to the leader on its own timer, and the leader forwards at once.
A relay also kept exports whose control it had just had no room for, and a node that had handed a cancel to one leader could hand the export to the next.

## How it was fixed

Every request with exports to pass on begins with their pair's control, so whichever node holds the one holds the other, however requests are retried. A node keeps no exports whose
control it has just turned away. It keeps control that it has handed on until the exports have gone too. Having picked an export to hand on or forward, it looks for control once more.

## What it cost

Speed: cargo to be passed on may take up to about twice the bytes to unload, and its control goes at least twice. Availability: a relay is not given exports whose control is damaged
or finds no room, or whose key has sealed more than 8 MiB of the pair's control on the drive. They stay on the drive. No format changed.
