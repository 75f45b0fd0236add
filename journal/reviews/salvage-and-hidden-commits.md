# Review: salvage, and commits beyond a gap

An independent review of [the fixes for failing disks](disks-and-backups.md), as a sceptic of consensus and then as a tired operator.

## Found

- [A rotten node gave up a log that nobody could check.](../bugs/a-rotten-node-gave-up-a-log-that-nobody-could-check.md) It was open, and had a shorter way to it than was known. Fixed.
- [A rotten node called sound peers lost, and their clocks wrong.](../bugs/a-rotten-node-called-sound-peers-lost.md) The new rule on hidden entries had caused it. Fixed.
- A region that is restored without a volume which no disk has can never run `backup make` again. It still pays, comes through a restart of all five, and mends an emptied node. A salvage of one stopped node
  still gives a backup, and the runbook now says so.

## What held

- **Safety.** 2,500 fresh seeds of the storms with old disks and with lost ledgers, and 125 with gaps in logs. No node took one history for two.
  The storms passed over a refused copy in silence, and now fail if an honest one is refused. With that check, 2,500 more seeds with lost ledgers raised none.
  One of those, 201386, failed before any fault: on a lossy network the five founders were slow to elect their first leader.
- **A node that heeds no peer who has yet to hear it.** In 600 seeds up to four logs rotted at once, three times over, and all five nodes had to become ready. Two seeds stopped, with the only sound nodes
  behind all the rotten ones. The same two stop without the rule.
- **`deniesTerm`, by reading.** Raft begins each leader's term with a blank entry. A restored region's first term has no entries and its trail starts empty, so nothing is denied there. An honest `--with-log` is not refused.
- **Salvage, by reading.** It applies only committed entries before a gap, and warns whenever a gap is left. If bad sectors make a store seem older, the log makes up the difference or shows a gap.

## Changed tests

`salvage.txtar` and `nightly.txtar` are as strict as before: see [the record](../changed-tests.md#salvage-and-kept-logs).
