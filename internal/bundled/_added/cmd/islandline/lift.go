package main

import (
	"bufio"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/wire"
)

// "lift" is the other end of a later release's bundled.Lift, which says what it does.
func init() {
	if len(os.Args) != 2 || os.Args[1] != "lift" {
		return
	}
	if err := lift(gob.NewDecoder(bufio.NewReader(os.Stdin))); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func lift(input *gob.Decoder) (err error) {
	var job struct {
		Dir        string
		Founding   []byte
		Region     charter.RegionID
		Amendments [][]byte
	}
	if err := input.Decode(&job); err != nil {
		return err
	}
	founding, err := charter.Read(job.Founding)
	if err != nil {
		return err
	}
	books, err := store.Open(store.Config{Dir: job.Dir, Charter: founding, Region: job.Region})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, books.Close()) }()
	if job.Amendments != nil {
		return fenceAndAmend(books, job.Amendments)
	}
	return replay(books, input)
}

func fenceAndAmend(books *store.Store, amendments [][]byte) (refused error) {
	err := books.Apply(books.Applied(), func(l *ledger.Ledger) {
		l.PutUpFence()
		for _, amendment := range amendments {
			if refused == nil && l.NetworkLevel() < charter.Level3 {
				refused = replica.AmendOffline(l, amendment)
			}
		}
	})
	return errors.Join(refused, err)
}

// replay applies one entry at a time, since the next after the switch may be beyond this release.
func replay(books *store.Store, input *gob.Decoder) error {
	local, err := replica.New(books, 0, nil)
	if err != nil {
		return err
	}
	applier, err := consensus.NewApplier(local)
	if err != nil {
		return err
	}
	for {
		var excerpt []byte
		if err := input.Decode(&excerpt); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		r := wire.NewReader(excerpt)
		for index := r.Uvarint(); r.Len() > 0 && local.Charter().NetworkLevel() < charter.Level3; index++ {
			entry := binary.AppendUvarint(binary.AppendUvarint(nil, index), r.Uvarint())
			entry = wire.AppendBytes(append(entry, r.Byte()), r.Bytes(len(excerpt)))
			if err := r.Err(); err != nil {
				return err
			}
			if err := applier.ApplyExcerpt(entry); err != nil {
				return err
			}
		}
	}
}
