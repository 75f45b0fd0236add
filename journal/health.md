# Every region's health

## The problem

A dead node showed as "no answer", with no word of how much that mattered or what to do. Some alarms' texts gave a step, and others none. Nothing showed more than one region.

## Urgency and the next step

One table, in `internal/alarm`, has both for each code, and a test fails if a node can raise a code that it lacks. Nodes send them with the status, so the console needs no copy.
The command line looks them up itself, so a node of level 1 gets them too. A dead node cannot raise its own alarm, so whoever asks makes that up from the count: one out is for today, and two for now.

## Other regions

| Option | For | Against |
|---|---|---|
| Put alarms in the statements that couriers carry | It reaches islands that have only boats | A statement is signed by three nodes that agree, and alarms are each node's own. A region that is down signs none. It changes a format, and a boat's crew would read it |
| A new notice from the leader | The same | Another signed kind to store, relay, bound and carry through restores, for news that is weeks old on arrival |
| Show only the public status | No change to nodes | A halted stream or a missing backup would look healthy |
| **Ask each region, and remember its answer** | No new format. Nothing is sent unless somebody looks | An island with no link shows only when it was last heard |

A node tells another region's operator or treasurer the codes of its alarms. The details stay at home, since they name members and sums.
So a captured region's officer can learn that another has, say, no cap. She could already see which of its nodes are down.
