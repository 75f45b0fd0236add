# A recall that had not been honoured was dropped as an old one

- Kind: wrong answer
- State: fixed
- Test: `audit.TestARecallThatCameDuringAHaltOutlastsARestore`, `audit.TestARecallThatWasMadeTwiceDuringAHaltOutlastsARestore`

## How it showed

A tester found it on real nodes. Skerry was rolled back past a load, and the streams halted. Ada asked for her purse, and was told that it would come home.
Skerry was restored, corrected and reopened, and 130 stayed in the purse.

After the first fix it still stayed if she asked twice, and the backup was from between the two.

## What caused it

The purse counted a request as heard, though the halt kept it from acting. Once a load has been corrected, home's repeat is honoured only if it is unheard.

The first fix took back only the latest date, so the earlier request still counted as heard.

## How it was fixed

A request that meets a halt, when it comes or at a thaw, counts as unheard. If it meets the halt when it comes, the purse keeps the date that it had before.
Of two that [wait for one thaw](a-restore-can-leave-a-recalled-purse-abroad.md), the first still counts as heard.

## What it cost

If a true load follows one or more requests that met a halt, and home is restored to between them, [that load goes home too](a-recall-that-never-had-its-turn-takes-a-later-load.md). Before, all the money stayed.
