# The certificate authority could not be replaced, and nothing warned that certificates would lapse

- Kind: crash or hang
- State: fixed
- Test: `cli.authority.txtar`, `api.TestStatusRaisesAnAlarmMonthsBeforeACertificateLapses`

## How it showed

With the authority's secret lost, no node could be replaced and no certificate renewed. Five days before all of a region's certificates lapsed, `status` said "healthy".

## What caused it

No amendment could change the authority, and the only early warning was a Prometheus alert.

## How it was fixed

`amend roll --quorum N` also takes the roll's authority, if that is new and for the same domain. A replaced one never returns. `status` raises `certificate_expiring` 90 days ahead.

## What it cost

An amendment has a new field. Each phone must install a new authority by hand.
