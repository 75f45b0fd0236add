# The storm took a client's doubt for a wrong answer

- Kind: weak check
- State: fixed
- Test: `drill.TestStormKeepsEveryPromiseThroughEveryKindOfFault`, `client.TestACertificateWhoseFirstCopyHadNoAnswerIsKnownToBeRepeated`

## How it showed

The storm failed in a fresh clone of e1dfa224, on seed 931762339871. An errand handed in a certificate that had already been credited.
It got one duplicate, as it wanted, but with `Repeated` true.

## What caused it

The errand was wrong. `Repeated` is not the region's word. The client sets it when another attempt of the same call went unanswered,
since that attempt [may have been the one that was credited](a-certificate-was-called-a-duplicate-of-its-own-copy.md). The client cannot know that the errand saw the credit earlier.
A storm leaves attempts unanswered on purpose. The errand compared the whole struct, so it demanded false as soon as the field existed.

## How it was fixed

The errand accepts either value. It still demands exactly one duplicate, nothing imported, refused or held, the right balances, and one line in the payee's history.
The client's own test pins both values, with nodes whose answers it controls.

## What it cost

The storm would not notice a client that always set `Repeated`. The client's test would.
