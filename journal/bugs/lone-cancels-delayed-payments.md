# Lone cancels delayed payments

- Kind: load
- State: fixed
- Test: `ingress.TestAPaymentGoesAheadOfAllButAWindowOfLoneCancels`

## How it showed

A model acting as a tester sent 8,000 cancels a second, one to a request, to a region on four cores. Others' payments had a p99 of 2,366 ms. Beside as many payments it was 85 ms.

## What caused it

A cancel weighed 48, and a request was light up to 64. So lone cancels passed no window, and piled up in the log ahead of later payments.

## How it was fixed

Lone cancels and refunds have their own queue. They leave it together, through the batches' window, and behind payments at the cores. A cancel is [cheaper too](../cancels-at-scale.md).

## What it cost

A lone cancel or refund waits its turn if batches fill the window.
