# Machines given up for lost still spend, if they cannot know that they were long off

- Kind: lost data
- State: limit
- Test: `node.TestLostMachinesWhoseClocksWereWipedAcknowledgeNoPayment`

## How it showed

Three old machines acknowledge payments after a restore if they never stopped, or start again within the charter's term, or have no three clocks that agree on the true date, or are virtual machines that were frozen with their clocks. They stop when the amendment reaches them.

## What caused it

Take two worlds. In one, a cut-off region has had a power cut, and must go on paying. In the other, the same happened, and people elsewhere restored it. The machines hold the same disks and clocks and receive the same messages in both, so any rule answers both alike.
Time is the only thing that can tell the two apart without a message, and in these cases none is seen to have passed.

## What was tried

[A hold after a long outage](lost-machines-spent-after-a-restore.md) closes the case in which the machines stayed off and kept their clocks, and [counting sleep](suspended-machines-spent-after-a-restore.md) the case in which they were suspended.
Holding every region whose clocks were wiped would close one more. We decided against it: machines with no clock battery lose the date at every power cut, so each would need an operator. Such a region raises `clock_wrong`, and is held as soon as its clocks are set and show a long outage.
Three clocks that stopped with the power, and go on from there, look like a short cut. That region is not held even when they are set.
A lease from the peers or the trustees would close all of them, and would stop local payments in a long split, which is what the system is for.

## Why no fix is possible

A region must go on paying through a split of weeks, and through a power cut within it, with no word from outside. The machines in these cases have seen nothing but that.
A rule that stopped them would stop every cut-off region too. So the only cure is on the other side, and [it is made](a-days-wait-freed-a-region-whose-old-machines-still-paid.md): the restored region waits for the trustees' word on the old machines.
No program can check that word. The restored region hears the same silence whether the machines have burnt or are cut off, and must reopen if they have burnt.

## Known issue

A restored region stays read-only until the trustees [account for its old machines](../../docs/recover.md). No program can check their word.
If it is false, or they reopen with `--unaccounted`, three old machines can spend the same money again. That takes three that still run, or start without the true date, or within a day.
They stop when an amendment or a phone tells them of the restore. Until then they see only what a cut-off region sees, and that must go on paying.
