# A sound store that was called corrupt

`TestRealDisksThatFillCostTimeAndNothingElse` failed once on a busy machine. A node that had just started and become ready stopped with
`the store is corrupt: no such file or directory`. Our first guess was that a full disk had left a manifest that named a missing table. That was wrong.
The line that failed is the test's last, which unmounts the disk and expects the node to say so.

The clue was that the error named no file. Go's own file errors do, but Pebble returns the error of `statfs` bare. It measures the disk when a compaction
ends and around each deletion, and reports a failure as a background error. `watchfs` checked names only before it changed them, so this call went past it, and the
store takes every missing file for corruption. Whichever met the unmount first, the node's own check or Pebble, chose the message.

No data was at risk in that run: a node looks at its files once more before it marks its store to be set aside, and finds them lost. But the operator was
told that a sound disk was corrupt, and might have emptied it. The same happened when Pebble opened a table, or made one just after the check had passed.

| Option | |
|---|---|
| Ignore a failure to measure the disk | Mends one call of several |
| Have the node prefer the watcher's error when it stops | The store would still log corruption first, and a start would still set it aside |
| **Have `watchfs` look for a loss whenever a name is not found** | Chosen. Every caller gets the true cause, and only a call that has failed pays for it |

`store.TestADiskThatIsUnmountedIsCalledLostAndNeverCorrupt` takes the disk away in the last instant before each of those three calls. Without the fix all three
give the very words of the failed run. The error of `statfs` now names its directory too.

The earlier checks missed this because the store's fault tests make calls fail with `EIO` and `ENOSPC` but never take a name away under the watcher, and
because the tests of lost files leave it to chance who notices first.

## Format 3

The peer's row gained a field, a correction lost one, and `Replaces` came to mean a digest, all under format 2. Older data would have been misread, or called
corrupt and set aside. The store and its backups, the log and the nodes' greeting are now at 3. The log's number matters as much as the store's: a killed node's
store may be empty, and the new rules would replay its old orders to another result. Data that e59a708 wrote is kept as a test. It is refused, and
not a byte changes, with one exception: where there is a store and no log, Pebble writes itself a new manifest before the head can be read. The tables stay.

No test notices when a row changes and the number does not. The samples that would are kept only from the first release on.
