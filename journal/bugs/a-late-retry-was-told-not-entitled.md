# A late retry of an order that was carried out was told `not_entitled`

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestTheTrusteesRetryGetsItsReceiptAfterTheirQuorumWasRaised`, `node.TestEveryKeyThatAnAccountEverHadGetsItsReceiptsAndNoOtherDoes`

## How it showed

A tester of the core found it, in two ways. After the trustees raised their quorum, an issue that two had signed was said to need a third signature, though it had been made.
And an account that had had 55 keys refused the retries of eight of its payments. Nothing was paid twice.

## What caused it

Orders are screened from memory before their ids are looked up. The screen knew signers who had left office, but not earlier quorums, nor keys that a full row had let go.

## How it was fixed

The ledger remembers the least quorum that it has had. For an account whose row is full, any unknown key passes the screen, and the node looks it up on disk before it answers.
Such orders still never reach the log.

## What it cost

A stranger's order for an account that has had 48 keys costs a signature check and a read, as a forgery in a revoked key's name does.
