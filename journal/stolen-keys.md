# Stolen keys

## The problem

The runbook's cure for three stolen checkpoint keys was to rotate them and restart the streams. A hostile reading showed, each time with a
test, that it cured nothing:

- A **handover** was a notice in which a region's new keys said how far each stream had come. Replacing one node begins an epoch in which
  the thief's three keys still serve, so he could sign that epoch's handover, with a size of 2⁶². A destination consulted only the first
  handover after a checkpoint's epoch, and dropped the true one as a duplicate. His keys then minted for ever, through any number of rotations.
- Epoch 0 never had a true handover, so retired keys could always sign one, and halt the region's exports to everyone.
- Numbers that he had run up outlived the restart: the rank of a purse's keys, the index below which loads are recalled, a statement's number,
  a size that a statement gave to the next generation.

The cause was the same each time. The suspect keys were asked where they themselves stopped.

## Why the checks missed it

The simulation's thief only forged checkpoints, one at a time, and never before a rotation that he then had to survive. The test of a lying region
checked that nothing panicked and that the cap held, and then ended: nobody applied the cure and tried to use the system afterwards.

## Options

1. **Mend handovers:** consult all of them, refuse one of epoch 0, and halt on two of one epoch. That leaves a second kind of notice with its own signing,
   gossip and archive, and a window between the amendment and the handover in which the trustees have spoken and the thief is still believed.
2. **Put the sizes in the amendment.** The trustees sign offline, days ahead, and cannot know them.
3. **Let only present keys certify.** It is the simplest rule, but every rotation would strand the cargo on every boat.
4. **Use what was already there.** A generation is the trustees' word and nobody else's, and starts each stream at an index that nobody has used. So
   keys retired by then need no size: they may certify none of it. For a routine rotation, the next statement already gives each stream's size under the new keys.

We chose the fourth, on reasoning alone; it changes nothing that a payment or an import costs, beyond one comparison a slice. Handovers are gone, with
their format, their signing and their place in the couriers. 59ff19d is the last release that has them. What replaces them is a list of limits for
each peer, to which nothing is ever done but adding. A generous limit from a thief therefore gains him nothing.

We lost the root that a handover pinned. A forgery below the limit now shows as a fork when the true records arrive, which is when it showed before,
unless it was of exactly the pinned size.

## Numbers end with their generation

TUF forgets the version numbers that a key signed when it retires the key. We had less to do, since an index already carries its generation in its high bits.
Every number that a record or a statement brings is now refused, or cut down, if it lies beyond the generation of what carries it. The next generation's
first word outranks them all, and nothing needs to be found and reset.

## Purses

A purse's keys come from its home, so the thief can set them. Three questions had no obvious answer.

**Between the cure and home's first word,** which may be weeks, the purse may be the thief's. It cannot be spent meanwhile. That is one comparison with a number
kept for each peer, so no entry has to visit every purse. A restore does not do this, since a fenced region cannot restate anything for days, and its
travellers would be stranded for no reason.

**A key that home no longer lists** used to be revoked for good. That is right when home has revoked it, since a restore may make home forget. It is wrong when a thief
left it out, or when a restore forgot that it was ever added: a purse could end with no key at all. We now keep when a key was dropped. Within a generation it
can only be a revocation. In a generation's first word it is only an absence. Under keys since made void it is nothing.

**Saying it all again** in a new generation was not idempotent. A recall that was on its way was lost, and repeating a standing allowance refilled a purse that its holder had
sent home. We first thought of repeating only what the peer had not acknowledged, but acknowledgements are among the things that a thief forges. Each repeat now names the record that it repeats.

## An account's keys

An account's row kept every key that it had ever had. For members that was capped at 256, which a thief with the phone could use up in one batch. For purses it was not capped, and a
captured region could make each load rewrite a row of 32,000 keys. Now a revocation lives in the index of keys, where it costs one small row, and the account's row holds at most 48.

Our first version moved a revoked key to the end of the row. The store names an order's signer by its position there, so old orders came back with the wrong keys. The simulation's deep audit
failed on it within a minute, before it was committed. The first sixteen positions are now fixed, and any other signer is spelt out.
