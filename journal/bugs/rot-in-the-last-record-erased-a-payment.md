# Rot in a log's last record could erase a payment

- Kind: lost data
- State: fixed
- Test: `consensus.TestRotInTheLastRecordsOfTwoLogsLosesNoPayment`

## How it showed

By reading. A last record that has rotted looks like a write that a power cut tore, and is dropped. With no mark, that is a disk which has silently gone back.
It used up the one old disk that a region could survive, so a second lost a payment.

## What caused it

Only something that is synced after the record can show that it was once whole, and "any four" nodes were a quorum.

## How it was fixed

The mark on a second device is that later sync, and is now the ordinary set-up. A node without one is a suspect after every power cut, and
[suspects need all five](two-old-disks-erased-payments.md), so the payment outlasts rot in any logs but all that held it. A trailer in the log was not built:
synced, it costs what a mark does and proves less, and unsynced it is missing after the very power cut that it is for.

## What it cost

Nothing more than those two changes.
