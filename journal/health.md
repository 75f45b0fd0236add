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

## Regions are asked in turn

The console's test failed once on an overloaded machine, with every region "Out of reach", its own too. The page began all 240 requests together, each with 8 seconds to live, and redrew the table twice for each region. The answers waited behind that work until their time was up.
A model slowed Chromium's processor, on a busy machine, with two sound regions among 40. Each figure is one run:

| Option | 15 times slower | 40 times slower |
|---|---|---|
| All at once | 12 s. Holm had answered in 25 ms, and was "Out of reach". Skerry had a false `region_down` | 36 s. Both "Out of reach" |
| In turn, redrawing after each | 52 s, both right | 81 s, both right |
| **In turn, redrawing once a second** | 23 s, both right | 52 s, both right |

A turn ends with the answers, or after 250 ms, so 39 silent regions delay the last one's by 10 seconds. A fixed number at once was not tried: at eight, they would take 40 seconds to time out.
