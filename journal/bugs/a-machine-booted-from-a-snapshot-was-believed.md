# A machine that booted from a snapshot was believed, though its hypervisor said so

- Kind: lost data
- State: fixed
- Test: `consensus.TestAMarkProvesNothingInAnotherGenerationOfItsMachine`

## How it showed

A node's disk and mark were put back together, and it met only two nodes that had restarted since. The three erased a payment.

## What caused it

Nothing on the machine's devices shows that it has gone back. A hypervisor can say so by a generation id, which the node did not read.

## How it was fixed

With `generation_file` set, the id is part of every mark's checksum. After it changes, the node starts as a suspect. It was tested with a file in the hypervisor's place, and not under a real one.
[Where there is no such id](resumed-snapshot-among-nodes-that-heard-nothing.md) the bug remains.

## What it cost

One more setting. It is not the default, since some hypervisors draw a new id at every start, and an ordinary power cut would then need all five nodes.
