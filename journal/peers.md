# Who may speak to whom

## The problem

A review stopped a region four ways with no attacker, and with no more than two nodes down.

- Two nodes were off while a third changed its TLS key, or arrived. When those three were all that ran, the two refused the only
  node that could have told them. They could ask for amendments, but only over a connection that they would not accept.
- A node that an amendment had dropped would not restart, though it still voted.
- With two replacements pending, a successor that was ready got no vote until the other came.
- A leader that had not been restarted after `rotate` could seal no cargo, and kept the lead. It hands over when it gets nothing
  signed, but the other four signed.

## What we chose

Amendments are public and verify alone, so asking for them needs no known key. A node that is not ready, or does not hear a peer,
swaps amendments with it once a second as a stranger, in both directions, at most 128 KiB at a time. That replaced the appeal
for amendments, and a trick by which a node that was shut out showed its next key half of the time.

We considered accepting a peer's last few keys instead. That keeps a stolen key alive, and does nothing for a newcomer. We also
considered putting amendments in every handshake, which adds a round trip to each connection for something needed a few times a year.

The decision of whose key to take is now `node.Directory`, which has no socket. The simulation shows it the keys that TLS would, for
every message.

The leader gives a vote to each successor that is ready, and takes as many from the leavers, silent ones first. That need not be the
node that the charter replaced with it: consensus is not told who succeeds whom, and a dead leaver is the better one to lose. That guess
[proved wrong](last-seeds.md#the-wrong-leaver-again), and consensus is now told.

A leader without its key hands over only to a node that says it has its own. If nobody was restarted, handing over would pause
payments every second and gain nothing.

## An old disk and a replaced node

The suspicion was true. A dropped node was accepted while this node's own disk listed it as a voter, and an old disk does. A node
now notes in its home each node that it has seen leave the voters, and refuses those for ever.

Going by the voters was also too strict. A node that has been away does not know who has become a voter since, and that one may
have been dropped in turn. So a dropped node is accepted until it is seen to have left. A newcomer has seen nobody leave, so it takes
one that was dropped before its own admission only if that is a voter once it has caught up.

A node that was away for the whole replacement still takes the old key until it catches up. It cannot know better.

## Why the earlier checks missed it

The simulation had no TLS and no homes: every message was delivered, every node could start, and a rotation put the new keys
straight into the running node. It allowed one replacement at a time. Its calm restarts all five nodes, so it never asked that
a particular three be enough, and with five running someone can always tell the rest. The tests on real sockets had one node miss an
amendment, and never two. Now replacements overlap, successors come late, a restart is forgotten, and some runs end with a
change of shifts, in which the two nodes that missed everything must pay with one that did not.
