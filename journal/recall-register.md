# A recall is a register

## The problem

At level 1 a recall is an event. After a loss of history, home must guess whether it was honoured, and the purse must guess which loads came before it.
Fourteen bugs came of those guesses, three of them still open at e1dfa224, and each fix added a number, a date or a flag. A search of all 17,317 recall stories of up to five moves found 452 that ended wrongly.

## What was tried

| Design | Result |
|---|---|
| Numbers, then dates, then a mark for a request that may be old | The three open bugs. Each cure of one story broke another, as their files tell |
| A register, swept as soon as a recall is heard | In a prototype, 5 of 1,000 random stories sent home money that a correction then took away |
| A register, swept once the pair is reconciled | Chosen. The prototype got none of the 17,317 wrong |
| A list of every open trip | Forged loads of 100,000 trips made one slice of 256 recalls take 5.6 s. So a purse keeps eight, and merges the oldest into the next |

## What was chosen

- A recall has a stamp: home's generation, then the date. Home keeps its last for ever, and repeats it in each generation.
- Each load names its trip by the stamp before it. The purse keeps the highest stamp heard, the last one swept, and what each open trip loaded.
- One function sweeps. It sends home the balance less the loads of later trips, once for each stamp.
- A sweep waits while the purse is frozen, the way is halted, or the region has lost history and is not yet reconciled with home.

Records may then come in any order, any number of times.

## What went wrong on the way

- **Her own homecoming came back stranded after the sweep** (`home ask restart:1`). The first version sent again only what a recall had sent. But the recall had found the purse empty,
  so it counted as obeyed. Now any stranded homecoming that was not cancelled is owed to the last recall.
- **A later load went home** (`load settle thief:1 ask ask load settle reopened:2`), in the prototype. A correction now carries its load's trip, and the story ends well.
- **An earlier load outranked a recall** (`reopened:2 load settle rollback:1 ask`). Stamps first went by the pair's generation, which a rolled-back home can forget.
  To restamp the recall when the load is corrected would have put a condition in a correction. But only home's own loss can make it forget a stamp, so stamps now go by home's generation alone.

## What it costs

None of these loses money. It is at home, or asking again brings it there.

- After a loss, a recall waits for the corrections. The owner can still send the purse home from where it is.
- If the purse's region forgets that it obeyed, the repeat also takes what others have paid to the purse since. [Level 4 ends that](forgotten-exports.md#a-purse-that-was-sent-home).
- The sweep waits for home's corrections, and not for a third region's. It may then send what the purse had spent there, and home pays that debt in the next round.
  To wait for every peer would let one silent region hold up all recalls.
