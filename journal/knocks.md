# Knocks

A crowded node [shut its backup follower out](bugs/a-crowded-door-shut-the-follower-out.md), and with it all trade. The same door stood between an operator and a region in trouble.
The door must know such a dial before its handshake, and no stranger may pass for one. A model did this work.

## Options

Only the last was built. The others lost on paper.

| Option | Why not |
|---|---|
| Label the dial as a first one, as a wallet does | It is then needed, but under a crush it still joins the late line. It is kept for all programs, since none sends the hedge that the door waits for |
| Keep a connection open to every node | It helps only the follower, and not after a restart of either end |
| Remember the addresses from which officers have signed in | It needs no change in any client. But a node that has never seen her does not know her, and that is just the node she needs when hers has died. A mobile network also puts thousands behind one address |
| A port for the staff | A stranger can dial it too, and every firewall must learn of it |
| A signature in the hello | A stranger could have the node verify one for each dial, which costs more than refusing it. A limit on failures would let him shut officers out |
| A ticket from the node | The command line would have to keep it, and has none at first |
| **A word that only the key and the node can work out** | |

The word is a hash of X25519 between the officer's key and the node's cargo key, both of which the charter has. A node works out its staff's words once, so a dial costs it a lookup.
The Go client offers one for each node among its hello's protocols, 155 bytes in all, and older nodes ignore them.

It has no date, since officers' clocks are often wrong. So a listener on her path can repeat it. He gains ten to twenty handshakes a second for each key that he has overheard, and can use up that key's allowance, which leaves her where she was before.
Members' keys never knock, since a knock would tie their dials together.

## Behind the door

Reading on from the handshake found two more places where an officer loses to a crowd. Neither was seen in a run.

- A full node evicts from the host that has most connections. A phone has one, and an unload has six. Up to a sixty-fourth of the connections are now pinned for keys that have shown an officer's pass, or the follower's.
- Hosts take turns at the cores, so her read waited for a round of thousands. It now goes to the head of its class. Our first rule let two stolen keys take every turn between them, so such jobs now get every other turn at most.

## On real nodes

    drill flood --phones --lines 0 --seed 736057078497 --scale 0.5 --node-cores 1 --days 1 --down 2 --down-for 16s --steal 0.2 --rate 2000

Each ran once, on a busy machine whose load was starved. So the two say nothing of members' waits, which were dreadful in both.

| | Before | With knocks |
|---|---|---|
| Withheld by the host, core-s | 42 | 2 |
| The follower could copy from no node for | 17 s or more | Never |
| `backup_lag_p99_ms` | 25,667 | 615 |
| Credited, of 714,286 | 0: the unload was told to come again | 707,241, and the rest rightly refused |
| Members unanswered | 24,118 of 86,086 | 76,231 of 185,639, in a jam that lasted longer |

The outside check's `siege`, and `flood --hostile` at a tenth of its size, kept every promise afterwards.

The first run also settled a doubt. Its [broken promise](bugs/the-drill-blamed-the-ledger-for-outcomes-that-it-lacked.md) was the drill's own.

## What is left

A browser cannot choose its hello's protocols, so the console does not knock. It could put the word in its hostname, once each node had told it. An open console keeps its connection, and its reads go ahead. One that must dial waits as a wallet does.

The TypeScript client gives a dial two seconds, then four and so on, and loses its place each time. The Go client's dial outlives its request, for ten seconds. We left both as they were.
