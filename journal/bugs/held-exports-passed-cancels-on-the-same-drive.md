# Exports that a cap held passed their cancels on the same drive

- Kind: wrong answer
- State: fixed
- Test: `ingress.TestAHeldExportDoesNotPassControlThatCameWithItsRoom`, `ingress.TestHeldExportsWaitOnlyWhileTheirOwnSourcesControlIsComing`

## How it showed

A model acting as a tester had a cap hold 1,000 payments, and cancelled them all. One drive brought the cancels, and a later outcome that made room. Over 900 were paid. The books stayed right.

## What caused it

Parcels of control are applied side by side, and cancels of held exports take many entries. The leader let exports in as soon as there was room, whatever control was still coming.

## How it was fixed

From level 3, a release names the sources that it may let in. The leader [leaves out any whose control it knows of and lacks](../relay-rules.md#exports-that-a-cap-holds).

## What it cost

A new payload of the release proposal, at level 3. A region that has not activated that is as it was.
Held exports land 30 s late if control has been lost, and 5 s late after an amendment, or after an election in an amended network.
