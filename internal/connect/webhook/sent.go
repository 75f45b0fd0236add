package webhook

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"
)

// A sentLog has each line that the endpoint may have been told of, by its seq. After a restore, nothing else knows them.
type sentLog struct {
	db  *pebble.DB
	dir string
}

// An entry is on the disk before its event is sent.
type entry struct {
	Event Event `json:"event"`
	// Delivered need not be durable: without it the event is only sent again.
	Delivered bool `json:"delivered"`
	// Returns counts the times that the line had been taken back before.
	Returns uint64 `json:"returns,omitempty"`
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func openSentLog(dir string) (sentLog, error) {
	db, err := pebble.Open(dir, &pebble.Options{Logger: quiet{pebble.DefaultLogger}})
	if err != nil {
		return sentLog{}, fmt.Errorf("%s cannot be opened, and may be in use by another forwarder: %w", dir, err)
	}
	return sentLog{db, dir}, nil
}

// siblingFor returns the directory of another purse's log.
func (l sentLog) siblingFor(account Account) string { return l.dir + "-" + account.Address }

// ownerAmong returns the address that a forwarder's first log is for. That may be a purse which the key can no longer read.
func (l sentLog) ownerAmong(accounts []Account) (string, error) {
	last, found, err := l.last()
	if err != nil {
		return "", err
	}
	owner, related := last.Event.Data.Account, false
	for _, account := range accounts {
		if _, err := os.Stat(l.siblingFor(account)); err == nil {
			related = true
		} else if !found || account.Address == owner {
			return account.Address, nil
		}
	}
	if !related {
		return "", fmt.Errorf("%s belongs to the account %s", l.dir, owner)
	}
	return owner, nil
}

func seqKey(seq uint64) []byte { return binary.BigEndian.AppendUint64(nil, seq) }

func (e entry) key() []byte { return seqKey(e.Event.Data.Seq) }

// returnsKey is under seq 0, which no line has.
func (e entry) returnsKey() []byte { return append(seqKey(0), e.Event.Data.ID...) }

func (l sentLog) add(event Event) (entry, error) {
	e := entry{Event: event}
	if count, held, err := l.db.Get(e.returnsKey()); err == nil {
		e.Returns, _ = binary.Uvarint(count)
		held.Close()
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return e, err
	}
	return e, l.put(e)
}

func (l sentLog) put(e entry) error {
	value, err := json.Marshal(e)
	if err != nil {
		return err
	}
	return l.db.Set(e.key(), value, &pebble.WriteOptions{Sync: !e.Delivered})
}

func (l sentLog) remove(e entry) error {
	batch := l.db.NewBatch()
	defer batch.Close()
	return errors.Join(batch.Delete(e.key(), nil), batch.Delete(e.uncheckedKey(), nil),
		batch.Set(e.returnsKey(), binary.AppendUvarint(nil, e.Returns+1), nil), batch.Commit(pebble.Sync))
}

// last returns the newest entry, if there is one.
func (l sentLog) last() (e entry, found bool, err error) {
	entries, err := l.db.NewIter(&pebble.IterOptions{LowerBound: seqKey(1)})
	if err != nil {
		return e, false, err
	}
	defer entries.Close()
	if !entries.Last() {
		return e, false, entries.Error()
	}
	err = json.Unmarshal(entries.Value(), &e)
	return e, true, err
}
