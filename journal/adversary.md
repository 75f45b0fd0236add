# The signing adversary

## The problem

One party with a valid key could stop a region, and the cure for stolen keys cured nothing. Every check had passed, because no party in any of
them lied. The simulation's forger had too few keys or retired ones, so nothing that he signed was ever taken. The one test of a captured region
sent hand-picked records one at a time, looked only for a panic and at the cap, and ended before any cure.

## Where to put it

1. **In the simulation of whole networks.** It has the real store and consensus, but a story there is spent on elections and disks, which a
   liar abroad cannot touch. All its judges also assume that every export is true.
2. **A fuzzer over bytes.** Signatures and Merkle proofs stop it at the door, and it has no idea of "afterwards".
3. **A small world of its own,** with real ledgers on books in memory.

We chose the third. It is `internal/lab/adversary`. It replaces that test of a captured region. The simulation keeps its forger, who tests something
else: that nodes will not sign for what was never committed, and that two signatures are not three.

## How it lies

It fills messages by reflection, so a new field is attacked without anyone remembering to. Wholly random values reach few rules, so most come from
the victim's books and the robbed region's true records, and some from a list of boundaries. A burst repeats one message while some of its numbers and keys
advance, which is how lists grow. Each story favours some kinds of message, and so goes further with them.

A forged stream mostly begins far beyond the true one, since one that begins at the true end is exposed by the next boat. A halted stream takes no more lies, so
half the thieves first try their cargo on a copy of the victim's books. Some steer by cost: they keep the record that made a victim write most, send it
by the hundred, and then send one more.

A test reads the source of `certificate`, `order` and `cargo`. It fails if a signed type was never acted on, or a field never had two values.

## What it judges

After every entry: no halt between honest regions, the cap by the history's own count, whose accounts were touched, and the bytes read and written.
After the cure: that the old keys write nothing, that each true export was credited or refunded once, that both audits pass, that each purse and allowance
is as its home says, and that every member can use every feature. A true export is known by its root, since a forgery may have its index.

Two things are excused. An export that a forged outcome closed may be lost or doubled, until the runbook's corrections, which must leave the audit exact unless they call something unproved. And what
was ordered at a purse before the cure stands, even if the thief's key ordered it.

## What it found

| | Now |
|---|---|
| After the cure, a key that the thief had given a purse could still revoke the owner's key there, for good. Only spending was stopped | A purse in doubt refuses every order |
| A forged end of an allowance, under the true terms' number, outlived the cure | An end is kept only if the holder ordered it, or keys that are not void said it |
| An allowance that the thief made up, for the treasury too, went on asking for top-ups | Terms count as ended until they are restated |
| A purse that the thief had opened stayed in doubt though its owner then gave it an allowance | Terms are followed by the account's keys |
| A region that was restored, and cured behind its fence, kept asking its nodes to sign a statement under the void keys | A change of keys discards the unsigned statement |
| A dismissed registrar's invitations still opened accounts. This one was known | An invitation ends with its registrar's office |

Reading the code beside the second showed that a thief could also use up the number of a recall yet to come. The adversary has no judge for that, and a test of its own pins it.

A treasurer can add keys that read the treasury, and they outlast the office. We left that to the runbook, and the adversary's cure revokes them.

## Whether it can fail

We planted bugs, and ran the 48 stories of stolen checkpoint keys that `make test` has. They take some 20 seconds on four cores.

| Planted bug | First seed to find it | Of the 48 |
|---|---|---|
| `purse-keeps-every-key`: a purse's row grows without bound | 1 | 4 |
| `void-keys-sign-statements`: retired keys can halt a region | 3 | 28 |
| `rank-outlives-generation`: a thief keeps a purse | 1 | 17 |
| `cap-lets-all-through` | 1 | 30 |
| `doubted-purse-takes-orders` | 2 | 6 |
| `rotation-sets-no-limit` | 19 | 3 |

The adversary was tuned while the first was planted, so that one is no blind trial. It knows nothing of keys or purses for the purpose. When
a new kind of order arrived, for budgets, the test of coverage failed until it was listed.

## Wrong guesses

- Random bursts did not find the unbounded row in 48 stories. With a little steering they found it in 2 of 144. It takes a long list, fresh keys, one purse and
  a long burst all at once. Ten cheap tries before each burst made it 8 of 96.
- We first let another registrar renew a dismissed one's invitation. The deep audit would have had to learn of it, and a new invitation does as well.
- The first limit on writes failed on a halt, which keeps a copy of the slice that was contradicted. That happens once for a stream, and the limit now allows for one such copy.
- Choosing the field to change from among all of a statement's meant that its own few were hardly ever chosen. It is now chosen level by level.

## What it does not reach

Nodes, links and relays, which have an adversary of their own in `internal/courier`. The store's real costs, which its own tests count. Work in memory, which it does not
count. Limits that take more than a few megabytes to reach, such as the number of purses. A victim that is itself restored from a backup during the attack.
