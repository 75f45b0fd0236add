package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"reflect"
	"syscall"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
)

const (
	summaryForm = "summary-%08d.json"
	keyIDName   = "key-id.json"
)

// A Summary is what the next backup must know of a state, kept in the clear because
// its maker has no key. It holds positions, sizes and hashes, and nothing of any account.
type Summary struct {
	store.SnapshotInfo
	// Cursor and Time say where and when a follower's base was taken.
	Cursor consensus.Cursor `json:",omitzero"`
	Time   charter.Time     `json:",omitzero"`
	// Checksum is the CRC-32C of the encrypted state, in a follower's base. A release that
	// does not set it does not note how far the log reached, either.
	Checksum *uint32 `json:",omitempty"`
}

// ErrNeedsKey means that a directory lacks its notes in the clear, so only its key can tell what it holds.
var ErrNeedsKey = errors.New("only its key can tell what it holds, since an older program made it or its notes are damaged")

// A checked is the content of a note in the clear.
type checked struct {
	Content  json.RawMessage `json:"content"`
	Checksum uint32          `json:"crc32c"`
}

// note returns what writes a value as a note.
func note(value any) func(io.Writer) error {
	return func(w io.Writer) error {
		content, err := json.Marshal(value)
		if err != nil {
			return err
		}
		return json.NewEncoder(w).Encode(checked{content, crc32.Checksum(content, castagnoli)})
	}
}

var errBadNote = errors.New("is damaged")

func (d Dir) readNote(name string, into any) error {
	text, err := d.read(d.path(name))
	if err != nil {
		return err
	}
	var found checked
	if json.Unmarshal(text, &found) != nil || found.Checksum != crc32.Checksum(found.Content, castagnoli) || !describes(found.Content, into) {
		return fmt.Errorf("%s %w", d.path(name), errBadNote)
	}
	return json.Unmarshal(found.Content, into)
}

// CheckNotes reads every byte of the notes in the clear. It passes over one that is absent, as an older program leaves
// them, and over the one that a running follower writes in place, which a replay of its log needs.
func (d Dir) CheckNotes() error {
	numbers, err := d.states()
	if err != nil {
		return err
	}
	names := []string{keyIDName, checksumsName, contradictionName, closedName}
	for _, number := range numbers {
		names = append(names, summaryName(number))
	}
	for _, name := range names {
		text, err := d.read(d.path(name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		var found checked
		var sound bytes.Buffer
		if json.Unmarshal(text, &found) != nil || note(found.Content)(&sound) != nil || !bytes.Equal(text, sound.Bytes()) {
			return fmt.Errorf("%s %w", d.path(name), errBadNote)
		}
	}
	return nil
}

// describes is false of a sound note of another kind, which has been given this one's name.
func describes(content []byte, like any) bool {
	value := reflect.New(reflect.TypeOf(like).Elem())
	if json.Unmarshal(content, value.Interface()) != nil {
		return false
	}
	for value.Kind() == reflect.Pointer && !value.IsNil() {
		value = value.Elem()
	}
	return !value.IsZero()
}

func summaryName(number int) string { return fmt.Sprintf(summaryForm, number) }

// last describes the newest state. With none, its number is zero.
func (d Dir) last() (number int, last *Summary, err error) {
	numbers, err := d.states()
	if err != nil || len(numbers) == 0 {
		return 0, nil, err
	}
	number = numbers[len(numbers)-1]
	if err := d.readNote(summaryName(number), &last); !isAbsentOrBad(err) {
		return number, last, err
	}
	if d.Key == (Key{}) {
		return 0, nil, ErrNeedsKey
	}
	b, err := d.open(number)
	if err != nil {
		return 0, nil, err
	}
	return number, &Summary{SnapshotInfo: b.SnapshotInfo}, nil
}

// claim ties a directory to one set of keys. Files are written only once, so to go
// on under another would make a backup that neither could restore.
func (d Dir) claim(keyID string) error {
	var held string
	switch err := d.readNote(keyIDName, &held); {
	case err == nil && held != keyID:
		return ErrOtherKey
	case !isAbsentOrBad(err):
		return err
	}
	paths, err := d.encryptedFiles()
	switch {
	case err != nil || len(paths) == 0:
	case d.Key == (Key{}):
		err = ErrNeedsKey
	case d.Key.Recipients().ID() != keyID:
		err = ErrOtherKey
	default:
		file := d.decrypt(paths[0])
		err = errors.Join(file.open(), file.Close())
	}
	if err != nil {
		return err
	}
	return d.put(d.path(keyIDName), note(keyID))
}

func isAbsentOrBad(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errBadNote) || isBadSector(err)
}

func isBadSector(err error) bool {
	return errors.Is(err, syscall.EIO)
}
