# A mark that was left behind proved an old disk, after its node went on by a vouch

- Kind: lost data
- State: fixed
- Test: `consensus.TestADiskThatComesBackWithItsMarkLosesNoPaymentMadeOnAVouch`, `consensus.TestAMarkThatThreeOthersKnowToBeStaleNeedNotBeErased`, `consensus.TestAMarkInTheMemoryOfAnotherMachineIsLeftBehind`

## How it showed

An independent review found it. Two nodes were down. A third was stopped, its disk was copied, and it was started without its second device. An operator
truthfully vouched for it, and payments were made. Then the copy and the device both came back, among the two that were down. The three went on without those payments.

## What caused it

A run without a mark ordinarily promises nothing until three others have logged it, so that every majority knows the mark to be stale. A vouch let it
go on when only two had.

## How it was fixed

The log records where the node keeps its mark. A node that starts away from it, whatever its settings now say, takes no vouch until three others have logged its run, or the operator
says that the mark is erased. That outlasts restarts. The loss now takes a false word, as any other loss by a vouch does.

A second review moved the disk to a spare machine, while the first stayed on with the mark in its memory. That looked like a power cut, and the vouch was taken. The log now records
whose memory it was, by `/etc/machine-id`. A third found that a container with no id was not told apart, so `/etc/hostname` counts too, and the shipped container is given its host's id.
Machines that share both cannot be told apart, so the runbook has the old one rebooted.

## What it cost

The log's format has one more number. Three nodes of which one has lost its second device wait for `vouch --mark-erased`, and cannot truthfully be given it while the device is merely mislaid.
