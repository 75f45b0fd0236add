# Names, without a directory

History showed only addresses, and yet any member could list every name in the region: accounts are numbered in sequence, an address's check characters can be computed, and a payer must be told the payee's name.

| To stop the counting | |
|---|---|
| Numbers that cannot be guessed | Every table is indexed by the number, and addresses would be twice as long to type |
| The name only with a token from the payee's own code | A typed address is just where a name is needed most |
| Show only initials | A neighbour can fill in the rest, and a payer cannot tell two stalls apart |
| A rate limit for each account | Chosen. A person's shopping never meets it, and a payment goes on without the name if it does |

The limit is each node's own, in memory, so a payment writes nothing for it. Five nodes give five times as much, and a restart refills it. It makes a whole list take months. It does not
hide one name from someone who knows its number, and a captured region, which can open many purses here, gets a share for each.

Naming both sides of a line would have opened the same door again, since one payroll pays 1,024 accounts a minor unit each. So a line names only one who chose to pay. The wallet already has the
payee's name from its review screen, and keeps it.

A feed takes names from a list that only grows, which it reads with no lock. Asking the store would have been a row read for each line, and asking the ledger would have made a till's sale wait for the entry being applied.

## The cost

`drill steady --phones --for 15s`, on a busy machine, before limits and names (58504f8) and after (0131cac), in the order before, after, after, before. A payment took 1.52 and 1.60 ms of
processor before, and 1.67 and 1.53 after. Its p99 was 46 and 50 ms before, and 63 and 42 after. Those runs cannot tell the two apart.
