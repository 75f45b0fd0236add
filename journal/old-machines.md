# Clients and the old machines

## The problem

A restored region's old machines cannot know that they were given up, and have good certificates. A wallet that had paid at the restored region and then met them was told that its order's generation was yet to come.
It fetched their charter, took it for the newer, signed again, and paid there. It also asked them about its receipts, and would have called those undone by a restore.

## Options

| Option | Trouble |
|---|---|
| Never take a charter with a lower generation | One captured node, or one page that ever ran at the origin, names generation 999 and the wallet is dead for good. Reads are still believed |
| Compare the charter's version in each answer | Old machines that have been handed the amendment have the same charter, and go on answering reads from their own books |
| Compare lineages, as `status` does | A second, true restore is another lineage too, so members could read nothing until the trustees had signed |
| Have stopped machines answer no reads | Does nothing before they are stopped, and their books are evidence that an operator may want |
| Each answer names the generation of its books | Chosen |

These were compared by reasoning. Only the last was built. It adds 22 bytes to an answer.

## The design

Old machines stay in the generation before the restore, whatever amendments they hear of. A client's knowledge rests on the amendment itself, which it keeps and hands over.
A page checks no trustee's signature, so it forgets an amendment that a node says the trustees never signed.

The Go client sends the generation with its request, so that a retry of an order from before the restore is not carried out there. A page cannot, since the header would cost a CORS preflight.
It calls such an order off instead.

## A wrong guess

We expected the ledger's fence to tell stopped machines from a fresh restore. It does not: stopped machines number their fence from their own lineage, and then look just like books that await their amendment.
What differs is how the lineage began, which the node's pin records. A restore that was abandoned before any amendment named it still passes for a new one. It is fenced, so it takes no payment.

## Removals

A wallet could forget a removal once the backup that follows the log has copied it. It keeps each for good instead. That costs a key's 64 characters and no request, and it also holds when the region is restored from an older backup.
