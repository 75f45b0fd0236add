# A certificate that was handed in for the first time was said to be there already

- Kind: wrong answer
- State: fixed
- Test: `client.TestACertificateIsNotCalledADuplicateOfItsOwnSlowerCopy`, `client.TestACertificateWhoseFirstCopyHadNoAnswerIsKnownToBeRepeated`

## How it showed

The tests found it, on a busy machine: `crossing.txtar` failed twice and `rotation.txtar` once. `submit` said "already had it. This does not show that it was credited" of a certificate
that it had just had credited.

## What caused it

The client sends a second copy when a node goes quiet, and took the first answer. That may be the answer to the copy which the region applied second.

## How it was fixed

An answer of nothing but duplicates now waits for the slower copies, for three seconds at most. A tester then froze three nodes for six seconds, so that the first answer was lost,
and 40 of 66 were told the same. The client now passes its doubt on, and the command says that it may be from this very command.

## What it cost

A true duplicate may take three seconds longer, while a node is frozen.
