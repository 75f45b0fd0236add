# Reopening links

Among [200 regions](whole-network.md#two-hundred-regions), credits took 42.8 s at p99, and a change of the capital's leader was blamed. A model did this work.

## The measure

One machine cannot run a thousand nodes. But the [simulation of links](link-simulation.md) runs real couriers on virtual time, so it was given the drill's dishes: a rate, a queue of 600 ms, and 1% loss.
It has no TCP window and no slow processor. The trade is the drill's, every export is timed, and the capital hands over after 20 s and after 40.

    go test ./internal/lab/links -v -run ANation -regions 200 -timeout 0

*Half* adds `-regions 100 -capital-bits 1000000`. Each cell is one run, of five to twenty minutes on a crowded machine.

| Median, p90 and p99, s; credits over 10 s | Half, of 9,000 | Full, of 18,000 |
|---|---|---|
| Before | 2.3, 7.9, 14.2; 533 | 2.6, 9.6, **22.4**; 1,671 |
| The first five changes below | 1.7, 3.3, 9.6; 78 | 2.1, 3.7, 10.7; 247 |
| And the sixth | 1.8, 3.4, 8.7; 47 | 2.2, 3.6, **10.3**; 209 |
| And 100 calls at once, not 64: not kept | | 2.2, 3.5, 9.6; 142 |
| And 150: not kept | | 2.2, 3.7, 10.5; 223 |

One run each cannot tell the last three apart. The five were timed only together, since a run is so slow. Each has a test that counts what it saves.

## What was in the figure

We had guessed that it was all the change of leader. But before any, p99 was 13 to 19 s. The capital's terminal was full both ways, at 5.4 MB in the first 20 s, and is now at 3.0. Credits to and from thin terminals took 39 s, and now take 7 to 12.

| Cause | Change |
|---|---|
| A new leader called four peers in five at a follower, and called many for records that they had | The leader tells its siblings who leads each peer, and what has arrived there |
| Every peer called the old leader again, and those handshakes pass no meter | It names its successor as it hangs up |
| A first meeting took two handshakes, which a thin terminal cannot afford | An answer says who leads each region, in a byte |
| A redirect [counted as a failure](bugs/a-redirect-sent-cargo-by-relays-too.md), so cargo went by two relays too | It does not |
| Each parcel of exports brought one of outcomes back, as long as itself | While over eight links are up, outcomes gather for ten seconds, and their calls go last |
| Each call of the new leader's brought a call back at once, with an outcome | Such a call waits ten seconds too |

A profile also showed that an answer cost the capital 40,000 lookups under its one lock, to say how lately it had reached each region. It now skips those that are connected.

We first told the siblings every two seconds. Those handshakes were half of the simulation's time, so it is ten. The test of that found a fault of ours: a new leader sent errands before it had read the region's statement.

## What is left

With no change of leader, p99 is about 4 s. After one, the capital's last payee waits up to 14 s. Two hundred links each way are 1.1 MB of handshakes and answers in each direction, which is 4.4 s of the terminal, beside trade that takes over half of it.

| Option | Why not |
|---|---|
| A follower passes a call's bytes on to its leader | It needs no hints. But the leader would see every stranger at a sibling's address, and a link would hang on two nodes |
| The old leader keeps each link until the new one has replaced it | Both would use the terminal, each up to the cap, and it does nothing for a leader that dies |
| The links stay with a node that does not lead | Nodes would have to agree on a second office, and a boat asks the leader for what is relayed |
| Handshakes without ML-KEM, or resumed from tickets that siblings share | They are two fifths of those bytes. The first gives up a guarantee, and the second has one node's secret open another's links |

## On many machines, and a thin terminal's collapse

With the changes above, 200 regions on 26 overfull machines had a p99 of 17.0 s, and the capital changed leader once.
The largest thin region then [took 320 s to settle](bugs/a-full-thin-terminal-hung-up-on-its-own-calls.md) after the split. Three causes were read from its log, and changed.

**Their gain has not been shown.** The simulation's connections do not tell a courier of lost packets, so it does not collapse. With 89 peers and a split, its thin region settled in 81, 91 and 100 s before two of the changes, and in 77, 83 and 88 s after.
Its callers still hang up after six seconds of losses, since they cannot tell those from a closed window, and their handshakes still pass no meter. A region that trades so widely on so thin a link should set `relay_through`.
