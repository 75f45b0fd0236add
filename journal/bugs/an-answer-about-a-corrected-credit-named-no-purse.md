# An answer about a corrected credit named no purse

- Kind: lost data
- State: fixed
- Test: `audit.TestAThiefOfARegionsKeysGetsNoKeyOfATruePurse`

## How it showed

An independent review of [a fix](a-theft-into-her-other-purse-was-repaid.md) found it. A thief's key paid 60 from Ada's purse on Holm to her own on a third island, which was restored and credited it by a correction.
Holm was then restored to before it had heard, and asked again. The cooperative repaid the 60 unasked, and she had 160 of her 100.

## What caused it

The answer about a stranded export said whose purse the payee was only if the export was in the archive.

## How it was fixed

It also says so from the correction that credited it.

## What it cost

Nothing.
