package webhook

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// A sentLog has each line that the endpoint may have been told of, by its seq. After a restore, nothing else knows them.
type sentLog struct{ db *pebble.DB }

// An entry is on the disk before its event is sent.
type entry struct {
	Event Event `json:"event"`
	// Delivered need not be durable: without it the event is only sent again.
	Delivered bool `json:"delivered"`
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func openSentLog(dir string) (sentLog, error) {
	db, err := pebble.Open(dir, &pebble.Options{Logger: quiet{pebble.DefaultLogger}})
	if err != nil {
		return sentLog{}, fmt.Errorf("%s cannot be opened, and may be in use by another forwarder: %w", dir, err)
	}
	return sentLog{db}, nil
}

func (e entry) key() []byte { return binary.BigEndian.AppendUint64(nil, e.Event.Data.Seq) }

func (l sentLog) put(e entry) error {
	value, err := json.Marshal(e)
	if err != nil {
		return err
	}
	return l.db.Set(e.key(), value, &pebble.WriteOptions{Sync: !e.Delivered})
}

func (l sentLog) remove(e entry) error { return l.db.Delete(e.key(), pebble.Sync) }

// last returns the newest entry, if there is one.
func (l sentLog) last() (e entry, found bool, err error) {
	entries, err := l.db.NewIter(nil)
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
