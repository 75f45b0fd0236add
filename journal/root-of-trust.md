# One root of trust

## The problem

A charter is signed by the trustees that it names, so it vouches for nothing but itself. We had treated its network id as
its identity, and anyone can copy that. A review showed what follows. A drafter could send signers a charter of his own, in
which he was already treasurer, and the amendment that made him one showed no such change. A backup's keeper could add trustees
to the copy inside it. Two amendments with one number were each "already applied" where the other had come first, and exports
stopped verifying with no alarm.

The same review found that a signed amendment could be padded with strangers' signatures, that two trustees whose 32-bit key ids
collide could sign nothing, that no key was checked to be a key, and that an old roll brought retired keys back.

## What we chose

The founding text's SHA-256 is the fingerprint. A ledger refuses books that begin with another, which covers backups and
snapshots alike. A person's directory pins the first one that it uses or signs. Each amendment names the hash of the charter
that it amends, so whatever a signer was shown it against is the only thing that it can change.

We thought of making the network id the fingerprint, since everything signed already names it. But it is 16 bytes in every
order, which is too few against whoever drafts the founding charter, and doubling it would cost every payment.

## Mending a fork

Noticing is easy once amendments name hashes. A link's answer carries eight bytes of the hash, since two regions with the same
number of amendments otherwise have nothing to send each other. The way back was the hard choice.

- **One branch wins, and the other's regions undo theirs.** They may have begun a generation, or taken orders from an officer,
  under the amendment to be undone. The ledger and the deep audit would both need a way to run backwards.
- **A merging amendment with two parents.** It needs rules for two changes to one region, and numbers that jump.
- **The hash covers what the charter says, and not how it got there.** The trustees give each branch what it lacks with ordinary
  amendments, the hashes meet, and the next amendment fits both. We chose this. It adds one flag, which ends the alarm.

It costs three amendments for the simplest fork. It cannot mend two different regions added under one id.

## Smaller decisions

An amendment does not expire. Regions get it weeks apart, so a date would itself fork the charter. It dies when another
takes its place, and `sign` keeps a copy of what it signed and refuses a second. A draft order is void after 90 days.

Our first rule was that a key which leaves any job never takes another. That refused a treasurer who becomes a registrar, which an
existing test does. So a person who still serves may change office, though never back.

Signatures are checked before anything that grows with the network. The check that regions are distinct is still quadratic, but
only the trustees can now make a node run it.

A node deletes retired checkpoint and TLS secrets. It keeps cargo secrets, since a boat may be months late.

## Why the earlier checks missed it

Every test had one charter, made by one honest hand, and the simulation's trustees never drafted two amendments at once. The
fuzzer and the bit-flipping test asked whether a damaged document could mean something else, and never whether a longer one could
mean the same. The scripts gave all trustees one directory, so nobody was ever sent a charter. What `sign` shows was tested by
looking for words that should be there. Now a test changes every signed field in turn, and fails if the words stay the same.
