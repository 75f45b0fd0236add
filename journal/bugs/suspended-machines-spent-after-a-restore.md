# Machines that had been suspended spent what the restored region had spent

- Kind: lost data
- State: fixed
- Test: `consensus.TestARegionThatWasSuspendedTellsOfTheOutageBeforeItsNextPayment`, `consensus.TestUptimeCountsTheTimeSpentSuspended`

## How it showed
By reading [the hold after a long outage](lost-machines-spent-after-a-restore.md). Machines that were put to sleep, and woken a week later, went on paying with no hold.

## What caused it
A running node measured time with a clock that stops while its machine sleeps. The week then looked like wall clocks that had been set ahead, which is no outage.

## How it was fixed
On Linux that time is now measured with the clock that counts sleep (`CLOCK_BOOTTIME`). The first entry after waking tells of the outage, before any order in it is decided.
No test puts a real machine to sleep: one gives the nodes a clock that has, and one reads the system's clock in a time namespace.

## What it cost
Each reading of that clock is a system call.
