# Review: the store's formats of level 4, and the short cut for imports

The tester was a model that wrote none of this code. It read the changes, and then ran real nodes as an operator would. It judged answers, and not speed.

## Reading

| Question | Verdict |
|---|---|
| Is a close weaker for comparing a 32nd of the balances with history? | **Yes, and [it compares all again](../closing-volumes.md).** Two wrong balances with the right sum passed a close, and so could be sealed over. That was in no release |
| Is an archived slice's body believed on its header's hash? | No. An exhibit is proved against the header's root, and pages and volumes have their own hashes |
| Can a screened slice be applied unverified? | No. It must equal a private copy byte for byte, and its signatures are checked again under the charter of the moment |
| Does the short cut skip a rule? | None was found. Deadlines, sales, purposes and homes are details, which end it. So do cancels, debts, purses, and closed or unknown payees. The cap, the share and overflow are judged on the sum |
| Are the fixtures of rot as strict? | Yes. They spoil the same row, and only find it by other bytes |
| Can a checkpoint be saved in the middle of a posting? | Yes, and soundly. The store's tests pass when every page saves one |
| Are seals or the follower's bases put off for ever? | No: for 32 volumes, and to eight times the log's limit |

## Real nodes

Two regions were founded by 0.3.0, with volumes of 128 KiB and later of 8. Six members made 19,910 payments and refunds, with memos of 0 to 140 bytes.
After each step, whole histories were read forwards, backwards and by date. They were compared with what was paid, with the other end, and with every earlier reading.

| Tried | Result |
|---|---|
| Install node by node, activate each region, and switch, with trade throughout | Every line right |
| Refund old and new lines, and then again | Each was refunded once |
| 151 kills under trade, of one, two or five nodes, over some 40 closes in a region | Every line right |
| Empty a node. Rot or delete all the volumes of another | Each gave the right lines |
| Rot a slice that waits under a cap, on four nodes, and raise the cap | All twelve were credited once, with their true memos |
| Rot three volumes on all five | 20 of 102 pages were `unavailable`, and none was wrong. After `backup refill` all were right |
| Add to a backup of 0.3.0, verify it and the follower's copy, and audit deeply | All held |
| Restore a whole region from its follower, as far as the fence | The same histories |
| In a network founded at level 1: take three purses through both switches, and kill a region at the second | They were counted rightly, and went home once. A sale that was then paid twice was credited once |

One `backup make` failed, when its node came upon a rotten volume of its own. It said so and harmed nothing, and the next run worked. The nightly unit tries again by itself.

**Not tried on real nodes:** a volume of full size, more than 256 accounts, a flood, a power cut, or corrections after the restore.
