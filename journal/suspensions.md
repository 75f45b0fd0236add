# Suspensions

A model that tried the product as a new user took a treasurer's laptop in a split. Only the trustees could dismiss the key, so at the default limit it could spend 210,000 KSD in three weeks.
Now two officers suspend a third. [`ledger/offices_suspensions.go`](../internal/ledger/offices_suspensions.go) has every answer. The options were weighed on paper, and only the chosen ones were built.

| Question | Chosen | What lost, and why |
|---|---|---|
| How two sign | Each sends her own order, and the ledger counts them | One draft with two signatures: a file must pass between machines, only the last would keep it for a restore, and a thief with two keys who saw it could get it refused for good |
| How long the first waits | A day | For ever: one given in error would lie in wait for a thief with one key |
| Who signs | Registrars and treasurers, counted by key | Operators too: that key is in daily use, and signs no order |
| If a signer is suspended or dismissed | The suspension stands | Ending it: a thief with two more keys could free the first |
| Late orders | Each names how many suspensions the key has had. A higher count is taken | An exact count: after a restore that forgot two suspensions, the kept order would be refused |
| What the key had left waiting | Void while it is suspended | Ended for good: two thieves could destroy an honest registrar's 45,000 letters. So the trustees reinstate only a key that no thief had |
| Drives, with no operator | Any officer may always load and unload | Only while no operator serves: a suspension would then give a right. Leaving it to the suspended key: it could keep the nodes' few streams busy |
| Links that the thief paused | They resume when the last operator is suspended | Letting any officer resume: a satellite link costs money |
| A follower that the thief named | It is dropped [for good](bugs/a-suspended-operators-follower-came-back.md), unless it is the charter's | Keeping it: he would read every payment, or stop it, and with it all exports |
| A long blackout, with no operator | [Any officer may `reopen`](bugs/a-blackout-stopped-a-region-whose-operator-was-suspended.md) | Waiting for the trustees, as was first built: members could not pay for weeks |
| The key's own account as a member | Untouched | A registrar can freeze that already |

## What is left

- With the only operator suspended, nobody can vouch for a disk, swap in a spare, or give up a dead follower. Those can lose payments, and two officers must not win them by a suspension. The remedy is a second operator.
- A restore that keeps one officer's request and forgets the other's may outlast the day. `resend` then says that the key still serves.
- Other regions are not told.
