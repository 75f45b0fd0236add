# Headquarters saw another region's swap as an outage

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts`, in `swap_seen_from_afar.txtar`

## How it showed

A tester, which was a model, swapped two spares in. At another region's desk, `status --all` said "3 of 5" and "Act NOW" of the healthy region, and never asked the spares.

## What caused it

The desk called the nodes that its charter named. It found spares by a node's list of its peers, which only that region's officers are shown. A node that an amendment had replaced was missed likewise.

## How it was fixed

If any node is not ready, the survey fetches the signed swaps and amendments from that region and from one that is sound. It then asks again each region whose nodes have changed. The desk's file is left as it was.
To show the list of peers to more keys would not have found a replaced node's address, nor worked against older nodes.

## What it cost

Only while some node is missed: one more request to each such region that answers, and to one other, for five seconds at most. A swap that lacks its signatures still shows as a node down, and has its own alarm.
