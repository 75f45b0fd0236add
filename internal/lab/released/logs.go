// Package released holds today's code to what earlier releases wrote and answered.
//
// Each folder of testdata was made by the release whose commit it names, and is never made again to let a change pass:
//
//	logs.gob.zst  logs of many regions, with the answer and the digest after each entry; only from the floor on
//	books.gob.zst stories that began at level 1 or 2: a backup made at the switch to level 3, and the log from there; only of level 3
//	network.zip   two stopped regions' data directories, a backup and a drive
//
// A failure here means that a change of rule, row or answer is not gated on its level.
//
// testdata/generator/run makes the newest release's files. It compiles this package's own files,
// tests aside, against the release, so that both sides describe a result alike.
package released

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// A Log is all that one region applied since its founding or a backup, and what came of that.
type Log struct {
	Name     string // of the release's test that told the story
	Founding []byte // the charter's draft
	Region   charter.RegionID
	Backup   []byte // nil if the log begins at the founding
	Entries  []Entry
	Result   Result
}

// An Entry is a [consensus.Entry] with at most one proposal, or else a restore from a backup made just then.
type Entry struct {
	Time, Elapsed, Outage, TakenBack int64
	SetBacks, Restarts               uint64
	Proposal                         []byte
	Restore                          bool
}

// A Result is all that can be seen of a replica that applies a log.
type Result struct {
	Answers []string // for each entry
	Digests []uint64 // likewise
	// Outgoing has a line for each piece of cargo and each page of a confirmation, after the last entry.
	Outgoing []string
	// Findings are the deep audit's.
	Findings []string
}

// open lends a replica that has yet to apply the first entry.
func (log *Log) open(use func(founding *charter.Charter, local *replica.Replica) error) (err error) {
	founding, err := charter.Read(log.Founding)
	if err != nil {
		return err
	}
	books, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: founding, Region: log.Region, Memory: store.Tiny})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, books.Close()) }()
	if log.Backup != nil {
		if _, err := books.Install(bytes.NewReader(log.Backup)); err != nil {
			return err
		}
	}
	local, err := replica.New(books, 1, nil)
	if err != nil {
		return err
	}
	return use(founding, local)
}

// Replay applies the log to a new store.
func (log *Log) Replay(ctx context.Context) (result Result, err error) {
	err = log.open(func(founding *charter.Charter, local *replica.Replica) error {
		for i, entry := range log.Entries {
			answer, err := entry.apply(local)
			if err != nil {
				return fmt.Errorf("entry %d: %w", i, err)
			}
			result.Answers = append(result.Answers, answer+chores(local.Store))
			result.Digests = append(result.Digests, uint64(local.Store.Digest()))
		}
		return local.Store.View(func(view *store.View) error {
			result.Outgoing = outgoing(view.View, local.Charter())
			report, err := audit.Deep(ctx, founding, view)
			result.Findings = findings(report)
			return err
		})
	})
	return result, err
}

func (e Entry) apply(local *replica.Replica) (answer string, err error) {
	index := local.Store.Applied().Index + 1
	if e.Restore {
		return "restored", local.Store.Apply(store.Position{Index: index}, (*ledger.Ledger).PutUpFence)
	}
	entry := consensus.Entry{Index: index, Time: e.Time, Elapsed: e.Elapsed, Outage: e.Outage, SetBacks: e.SetBacks, Restarts: e.Restarts, TakenBack: e.TakenBack}
	if e.Proposal != nil {
		entry.Proposals = [][]byte{e.Proposal}
	}
	results, err := local.Apply(consensus.Run{Entries: []consensus.Entry{entry}, Index: index})
	for _, result := range results {
		answer += describe(result)
	}
	return answer, err
}

// WriteLogs writes what ReadLogs reads.
func WriteLogs(to io.Writer, logs []Log) error {
	packed, err := zstd.NewWriter(to, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(packed).Encode(logs), packed.Close())
}

// ReadLogs reads what WriteLogs wrote.
func ReadLogs(from io.Reader) (logs []Log, err error) {
	packed, err := zstd.NewReader(from)
	if err != nil {
		return nil, err
	}
	defer packed.Close()
	err = gob.NewDecoder(packed).Decode(&logs)
	return logs, err
}
