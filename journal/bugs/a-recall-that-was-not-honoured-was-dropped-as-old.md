# A recall that had not been honoured was dropped as an old one

- Kind: wrong answer
- State: fixed
- Test: `audit.TestARecallThatCameDuringAHaltOutlastsARestore`, `audit.TestARecallThatAForgottenLoadOvertookOutlastsARestartOfHome`

## How it showed

A tester found it on real nodes. Skerry was rolled back past a load, and the streams halted. Ada asked for her purse, and was told that it would come home.
Skerry was restored, corrected and reopened, and 130 stayed in the purse.

It also stayed if her request was still at sea when a restart came, and a restore then forgot a later load that had arrived.

## What caused it

The purse counted a request as heard, though the halt kept it from acting. Once a load has been corrected, home's repeat is honoured only if it is unheard.

And home gave up a request if it corrected a load of a later generation. That shows the request to be older, but not that it has had its turn.

## How it was fixed

A request that meets a halt, when it comes or at a thaw, counts as unheard. Home leaves the purse to judge, whatever the load's generation.
It still does not ask [if the purse's region has been restarted](a-restore-can-leave-a-recalled-purse-abroad.md).

## What it cost

If a true load follows a request that met a halt, and home is restored to between them, [that load goes home too](a-recall-that-never-had-its-turn-takes-a-later-load.md). Before, all the money stayed.
