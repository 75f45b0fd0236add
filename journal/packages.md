# Packages

## The problem

The only way to install was to build from a clone, copy a program and a unit, make a user and define an alias, on each of 200 machines. `GOOS=windows go build` failed,
though officers need the command line. An island had no way to know that a program on a stick was the cooperative's.

## How to build

| Option | For | Against |
|---|---|---|
| GoReleaser or nFPM (not tried) | The usual tools | A large tree of modules, for what `dpkg-deb` does in twenty lines |
| No cgo, so one static program (not tried) | No cross compiler | Pebble's caches would move into Go's heap, which the memory budget does not allow for |
| **A script, with Debian's cross compiler and `dpkg-deb`** | Nothing new to trust | The bytes depend on Debian's compiler and C library as well as on Go |

`make release` builds from a fresh clone, so nothing that is uncommitted can get in, and the program names its commit. The script drops the builder's Go and cgo settings.
With an empty cache the five programs took 4 minutes on four cores. A package is 15 MB.

`make test` builds one package, twice, and type-checks the other systems from source, which took 9 s for three. Compiling one takes about 2 minutes of processor time.
Its second build shares Go's cache, so it shows only that the packaging is reproducible and that settings stay out.
So it was done once by hand, from another clone, with another umask and empty caches of modules and of builds. Both Linux programs, both packages and the amd64 exporters came out the same. That was on one machine.

## Windows

Making it compile meant replacing `flock`, `Stat_t` and two signals. Making it right took more, all found by reading before anything ran:

- Go opens files so that they cannot be renamed or removed while open. The outbox and `durable` do both, under a lock. `internal/sys/osfile` opens them with every kind of sharing.
- A lock there keeps readers out, and the outbox reads an order that another command is sending. So the lock is on one byte far past the end.
- A directory cannot be locked, and an open file cannot be replaced. Those locks are on a stand-in in the user's cache. Two users of one computer do not share it.
- A file that is open only for reading cannot be synced.
- A directory cannot be synced at all. So nodes and the follower refuse to run there.

Under Wine 8, against Linux nodes, it made keys, paid, signed, loaded and unloaded a drive, made and verified a backup, and ran the deep audit. That Wine lacks `ProcessPrng`,
so it was given a library of three lines. It has not met a real Windows, a FAT stick there, or a console's prompt.

## Signing

The checksums are one more document for `sign` and `verify`, so no new key exists to lose. Minisign or GPG would have needed a key outside the charter, which no quorum guards and no amendment replaces.
The first design passed if every listed file that was present matched. Then a stick with `RELEASE` and a package under another name would pass. So `verify` fails if it has checked nothing, or if an unlisted package is there.

## What installing for real found

The first package made its directories with `systemd-tmpfiles`. That passed the test, which installs with `dpkg --root`, and failed under `apt` in a Debian made by `debootstrap`, because
`/proc` was not mounted. Images are built in just that way. The script now makes them itself.

The container file was removed. It had never been built, and there was no engine to build it with.

## Which Go package holds what

Three types had grown by taking on whatever needed them, and a newcomer could not guess that the audit drafts corrections. Nothing below changed a rule, a byte, a flag or a message.

| From | To | What | Methods before | After |
|---|---|---|---|---|
| `audit` | `recovery` | Confirmations, corrections, stops, cases and rounds | | |
| `node.Node` | `follower.Tracker` | Naming, feeding and awaiting the backup follower, and the notes of backups | 190 | 130, and 61 in the tracker |
| `cli.session` | `office` and the packages under it | Keys, the outbox, drafts, recovery's papers, statements, spreadsheets and the survey of nodes | 301 | 101, and 18 that it has from `office.Office` |

The counts are of declared methods outside tests, as by `grep -c '^func (s \*session)'`. The largest new types are `outbox.Outbox`, with 50, and `keyring.Keyring`, with 36.
Imports point down, so none of them can reach the session. A throw-away program did the moving, from the type checker's list of uses.

**What went wrong.** To export a field is not harmless here. Four would have appeared in `--json`, and one would have become a flag, so they now have `"-"` tags.
The program also dropped comments that belonged to no declaration. A comparison of all comments before and after found them.

**What stayed.**

- The ledger's `confirmations.go`, `crossings.go` and `gaps.go`. They read its private rows through a dozen helpers, which would all have had to be exported.
- Recovery's tests are in `audit`. Each story corrects a loss and then audits the books, on one rig.
- `outbox.Flags` carries its own flags' help.
- Recovery has its own `bounded`, `isLoad` and `sale`, a line or two each, and does not borrow its judge's.

## Parts inside the large packages

Two types were still too large to learn, and the longest commands still had their steps in `cli`. Again no rule, byte, route, flag or message changed.

| Was | Is | Before | After |
|---|---|---|---|
| `ledger.Ledger`, with one list of fields | A struct of state and a file prefix for each of core, exchange, purses, offices and losses | 16,900 lines | 5,400, 4,600, 2,800, 1,200 and 2,400 |
| `api.Server` | `Server`, `memberAPI`, `officerAPI` and `operatorAPI` | 213 methods | 81, 54, 42 and 40 |
| `recover`, `corrections` and `payroll` in `cli` | `recover.Recoverer`, `Machine` and `Round`, `payrun.Run`, and `backups.Opener` | 13,700 lines in `cli` | 11,100 |
| `cli.session` | | 100 methods | 92, and 19 that it has from `office.Office` |

| Option | Against | |
|---|---|---|
| A type for each of the ledger's parts, with its own methods | One entry may pass through all five, so each would need a pointer to the rest. It would rewrite 169 mutants | Not tried. `Ledger` keeps 522 methods |
| Packages `api/member`, `api/officer` and `api/operator` | Some forty shared helpers would be exported, and a payroll's plan reads the treasury through a member's handlers | Not tried |
| Move the flags' structs with the steps | Less to copy, but a command's help would no longer be in the file of its name | They stay, and `cli` fills in a plain request |

**Names.** `desk` is now `membersearch`, and `mistake` is `payback`. Six packages moved under one that explains them: `sheet/payroll`, `sheet/collection`, `sheet/roll`, `migrate/opening`, `alarm/health` and `store/archive`.
`bundled` stays, since a hint gives its path to operators.

**How it was checked.** Throw-away scripts did the moving, by pattern. One of them turned a `%s.` into `%d.` in a message. It compiled, and a comparison of every string in `cli` and `office`, before and after, found it.
`/openapi.json` was compared in the same way. The ledger's three random searches now share their set-up, and all 180 of their walks end after as many steps as before, with the same next draw. Speed was not measured.

**Dead code.** `deadcode -test ./...` found five functions, which are gone. Without `-test` it also lists package `migrate` and the ledger's `Opener`, since release 0.3 now does every migration.
They stay, because tests make migrated books with them, and such books must still open and pass the audit.

**Left as it was.**

- Package `home` keeps its name, though in the ledger that word means a member's region. `homedir` would be better, and changes some ninety files.
- The drills have their own judge beside the outside check's, 3,300 lines. No mutant names the outside check, so nothing shows that it would catch the same bugs.
- `--unproved` and `--spent-loads` are still in the help, since a round's advice tells operators to add them.
- `consensus.Machine.Apply` still returns `[]any`.
- The limit on names in `api` is still its own bucket of 15 lines, and not `x/time/rate`.
