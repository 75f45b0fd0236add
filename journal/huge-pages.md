# Huge pages, and why they left

**The problem.** The first whole round of drills for publication, at e7e28ef, kept every promise and missed two targets.
`steady` had a p99 of 32 ms, where another machine had shown 8. `flood --hot` had a worst window of 366 ms, over the
300 that must always hold.

## Finding it

The first suspects were a feed on the hot account, which the flood does not follow, and the host, which was withholding
up to 12% of the time. But the latency second by second had a shape: stalls of 30 ms or more for twelve seconds, a p99
of 2 to 5 ms for nine, and then stalls again. That looked like a heap that grows, is reused, and grows again, and
clearing memory was high in the profile. A loop that only touched fresh memory settled it:

| First touch of 2 MiB, a hundred times | Median | Worst |
|---|---|---|
| As 512 small pages | 1.1 ms | 1.8 ms |
| As one huge page | 21 ms | 26 ms |

We suppose that this virtual machine's host backs memory only when it is touched, and that huge pages came from the part
that it had taken back. With huge pages forbidden to the same binary, 25 s of `steady` had a p99 of 4.3 ms in place of 28.

## The options

| | |
|---|---|
| Touch the whole heap at the start | Ten seconds on this machine, at every restart. Not built |
| Time a few faults at the start, and choose | Memory that another process has just freed may be quick, and mislead it. Not built |
| **Do not ask for them** | Gives up the tenth that they [added to the peak](peak.md#memory-not-arithmetic) elsewhere |

They came in e17dd48 and left in 08c55b9. The runs on either side were minutes apart and not alternated, so the host's
mood is in these too:

| | With | Without |
|---|---|---|
| `steady`, p99 | 32 ms | 3.4 ms; 10 ms in a later run |
| `flood --hot`, worst window | 366 ms; 112 ms in a second run | 16 ms; 23 ms |
| `flood --hot`, drain | 44 s; 30 s | 16 s; 33 s |
| `peak`, held for a minute | 45,000/s, p99 95 ms, beside other work; 50,000 was not held | 45,000/s, p99 92 ms; 50,000 was not tried |

The gain had been measured on one machine, at saturation. The cost was on another, and fell on the figure that matters
most. An operator who wants the tenth back can set the kernel's `transparent_hugepage=always`, and should run `steady`
before and after.
