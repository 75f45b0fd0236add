# What a refund names

A refund named its payment by a line's number, which a rollback gives to another payment. A client can read the line again before it signs, but [a signed refund outlives that](bugs/a-refund-in-doubt-outlived-a-rollback.md).

| Way | Result |
|---|---|
| Read the line before each attempt | Not built. An attempt waits out an outage, so the rollback can come between |
| Mark the payer in the order's id | Not built. It leaves out ids that programs choose, and a dated id has too few bits to spare |
| Name the payer | Not built. The same payer's next payment would pass, and a correction's line names the treasury |
| **Name the line's time** | Chosen. Every client has it, and it costs 8 bytes |

The time is no part of the order's identity, as the mark of a relayed payment is not. Otherwise a retry across the activation, or by an older program, would be told that its id is another order's.

The first try refused every refund of an import, or of a line in a closed volume, since an exhibit left out its line's time. Exhibits have it from level 3.
