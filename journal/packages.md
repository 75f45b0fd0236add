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
