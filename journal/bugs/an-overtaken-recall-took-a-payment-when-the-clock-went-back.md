# An overtaken recall took a later payment home when the clock went back

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAnOvertakenRecallTakesNoLaterPaymentThoughTheClockWentBack`

## How it showed

A tester found it by playing histories against the code before and after [recalls were dated](a-recall-can-be-dropped-after-a-rollback-and-a-cure.md), which caused it.
Ada asks for her purse, home's clock is put back, and she asks again. The second request arrives first, and the purse is then paid 20. The first request took the 20 home.

## What caused it

The older request had the later date, so the purse took it for a new one.

## How it was fixed

Home dates each request for a purse after the last, whatever its clock says. It keeps that date across loads.

## What it cost

Nothing.
