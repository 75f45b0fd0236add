# `status` said that retired nodes were missing from the charter

- Kind: wrong answer
- State: fixed
- Test: `cli.TestARetiredNodeIsNotSaidToBeMissingFromTheCharter`

## How it showed

A tester replaced all five nodes. While only newcomers with no ledger answered, `status` said "Node 1 is missing from your charter", and to update a charter that was up to date.

## What caused it

Such a node names the founding charter's nodes. Any that the operator had not asked was taken for a newer one.

## How it was fixed

A node is called missing only if the operator's charter has never named it.

## What it cost

Nothing.
