// Package released holds today's code to what earlier releases wrote and answered.
//
// Each folder of testdata was made by the release whose commit it names, and is never made again to let a change pass:
//
//	logs.gob.zst  logs of many regions, with the answer and the digest after each entry
//	network.zip   two stopped regions' data directories, a backup and a drive
//
// A failure here means that a change of rule, row or answer is not gated on its level.
//
// testdata/generator/run makes both files. It compiles this package's own files,
// tests aside, against the release, so that both sides describe a result alike.
package released

import (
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

// A Log is all that one region applied since its founding, and what came of that.
type Log struct {
	Name     string // of the release's test that told the story
	Founding []byte // the charter's draft
	Region   charter.RegionID
	Entries  []Entry
	Result   Result
}

// An Entry is a [consensus.Entry] with at most one proposal, or else a restore from a backup made just then.
type Entry struct {
	Time, Elapsed, Outage, TakenBack int64
	SetBacks                         uint64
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

// Replay applies the log to an empty store.
func (log *Log) Replay(ctx context.Context) (result Result, err error) {
	founding, err := charter.Read(log.Founding)
	if err != nil {
		return result, err
	}
	books, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Charter: founding, Region: log.Region, Memory: store.Tiny})
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, books.Close()) }()
	local, err := replica.New(books, 1, nil)
	if err != nil {
		return result, err
	}
	for i, entry := range log.Entries {
		answer, err := entry.apply(local, uint64(i+1))
		if err != nil {
			return result, fmt.Errorf("entry %d: %w", i, err)
		}
		result.Answers = append(result.Answers, answer+chores(books))
		result.Digests = append(result.Digests, uint64(books.Digest()))
	}
	err = books.View(func(view *store.View) error {
		result.Outgoing = outgoing(view.View, local.Charter())
		report, err := audit.Deep(ctx, founding, view)
		result.Findings = findings(report)
		return err
	})
	return result, err
}

func (e Entry) apply(local *replica.Replica, index uint64) (answer string, err error) {
	if e.Restore {
		return "restored", local.Store.Apply(store.Position{Index: index}, (*ledger.Ledger).PutUpFence)
	}
	entry := consensus.Entry{Index: index, Time: e.Time, Elapsed: e.Elapsed, Outage: e.Outage, SetBacks: e.SetBacks, TakenBack: e.TakenBack}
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
