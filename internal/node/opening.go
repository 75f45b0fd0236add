package node

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/opening"
	"kestrelsound.coop/islandline/internal/store"
)

// ErrMigrated keeps a region that has a past from being founded empty.
var ErrMigrated = errors.New("the charter has this region begin from the books of an earlier release, so it cannot be founded empty")

// A Migration is a region's opening and history, once both are known to be those that the charter names.
type Migration struct {
	*opening.Opening
	document []byte
	history  io.ReadSeeker
}

// ReadMigration reads the whole history once, to check it.
func ReadMigration(founding *charter.Charter, region charter.RegionID, document []byte, history io.ReadSeeker) (*Migration, error) {
	o, err := opening.Parse(document)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the opening: %w", err)
	case founding.Openings[region] != sha256.Sum256(document):
		return nil, fmt.Errorf("that is not the opening which the charter names for %s", founding.RegionName(region))
	}
	hash := sha256.New()
	if _, err := io.Copy(hash, history); err != nil {
		return nil, err
	}
	if opening.Hash(hash.Sum(nil)) != o.History.File {
		return nil, fmt.Errorf("the history file is damaged, or is not the one that node %d of %s wrote with the books that the trustees used", o.Node, founding.RegionName(region))
	}
	return &Migration{o, document, history}, nil
}

// RetireLedger moves an earlier release's ledger out of the way, unless its exporter has done so, and returns where to.
func (c Config) RetireLedger() (aside string, err error) {
	if log, err := os.Stat(c.Dir().Log()); err == nil && log.IsDir() {
		unlock, err := c.lockStopped()
		if err != nil {
			return "", err
		}
		defer unlock()
	}
	return c.Dir().Retire(opening.RetiredDir + "-")
}

// FoundMigrated founds a region from its opening, under a new cluster id. Every founder that is not absent must do the same.
func FoundMigrated(config Config, m *Migration, absent ...charter.NodeID) error {
	// The exporter leaves a file in the log's place.
	if log, err := os.Stat(config.Dir().Log()); err == nil && !log.IsDir() {
		if err := os.Remove(config.Dir().Log()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return config.Dir().Fill(func() error {
		books, err := config.openStore()
		if err != nil {
			return err
		}
		var founding consensus.Founding
		if err = m.fill(books); err == nil {
			source := fmt.Sprint("an opening with digest ", books.Digest())
			founding, err = config.beginEra(books, source, consensus.NewShare(), absent, func(*ledger.Ledger) {})
		}
		appliedState := books.Applied().Consensus
		if err := errors.Join(err, books.Close()); err != nil {
			return err
		}
		return consensus.FoundAgain(config.disk(), founding, appliedState)
	})
}

const (
	// carriedPerCommit bounds the memory that an import takes.
	carriedPerCommit = 4096
	// commitsPerVolume makes volumes of about the usual size. It is a count, since all five nodes must close them alike.
	commitsPerVolume = 512
)

func (m *Migration) fill(books *store.Store) error {
	if _, err := m.history.Seek(0, io.SeekStart); err != nil {
		return err
	}
	history := bufio.NewReaderSize(m.history, 1<<20)
	secret, unread := opening.ReadHeading(history)
	opener := ledger.Opener{Opening: m.Opening}
	err := books.Apply(store.Position{}, func(l *ledger.Ledger) { opener.Begin(l, m.document, secret) })
	for commits := 1; err == nil && unread == nil; commits++ {
		err = books.Apply(store.Position{}, func(l *ledger.Ledger) {
			for range carriedPerCommit {
				var record opening.Record
				if record, unread = opening.Read(history); unread != nil {
					return
				}
				opener.Carry(l, record)
			}
			if commits%commitsPerVolume == 0 {
				l.CloseVolume(l.OpenVolume())
			}
		})
	}
	switch {
	case err != nil:
		return err
	case unread != io.EOF:
		return fmt.Errorf("the history file: %w", unread)
	}
	return books.Apply(store.Position{}, opener.End)
}
