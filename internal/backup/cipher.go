package backup

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrOtherKey means that a backup was made under another key than the one given.
var ErrOtherKey = errors.New("it was made under another key")

// A Key encrypts backups and opens them. Its public half is written nowhere, so someone
// who has only the drive can neither read a backup nor add a file to it.
type Key struct{ identity *age.HybridIdentity }

// NewKey returns the text of a new key, as age-keygen would write it.
func NewKey() ([]byte, error) {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "# No backup can be restored without this key. Keep copies, apart from the backups.\n%s\n", identity), nil
}

// ParseKey reads what NewKey returned.
func ParseKey(text []byte) (Key, error) {
	identities, err := age.ParseIdentities(bytes.NewReader(text))
	if err == nil && len(identities) == 1 {
		if identity, ok := identities[0].(*age.HybridIdentity); ok {
			return Key{identity}, nil
		}
	}
	return Key{}, errors.New("it is not a backup key") // The library's error might quote the secret.
}

// bufferBytes spares a slow drive many small writes.
const bufferBytes = 128 << 10

// encrypt makes a synced file of what write writes.
func (d Dir) encrypt(path string, write func(io.Writer) error) (err error) {
	file, err := d.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	buffer := bufio.NewWriterSize(file, bufferBytes)
	plain, err := age.Encrypt(buffer, d.Key.identity.Recipient())
	if err != nil {
		return err
	}
	if err := write(plain); err != nil {
		return errors.Join(buffer.Flush(), err) // If the drive is at fault, it says so first.
	}
	if err := errors.Join(plain.Close(), buffer.Flush()); err != nil {
		return err
	}
	return file.Sync()
}

// A decrypter holds its file open only from the first read to the last, since a snapshot
// is made of thousands. Its errors name the file.
type decrypter struct {
	dir     Dir
	path    string
	file    vfs.File
	plain   io.Reader
	failure error
}

func (d Dir) decrypt(path string) *decrypter { return &decrypter{dir: d, path: path} }

func (r *decrypter) Read(into []byte) (n int, err error) {
	if r.plain == nil && r.failure == nil {
		r.failure = r.open()
	}
	if r.failure != nil {
		return 0, r.failure
	}
	n, err = r.plain.Read(into)
	switch {
	case err == io.EOF:
		r.Close()
		r.plain = bytes.NewReader(nil)
	case err != nil:
		r.failure = r.damaged(err)
		err = r.failure
	}
	return n, err
}

func (r *decrypter) open() (err error) {
	file, err := r.dir.FS.Open(r.path)
	if err != nil {
		return err
	}
	r.file = file
	r.plain, err = age.Decrypt(file, r.dir.Key.identity)
	if _, other := errors.AsType[*age.NoIdentityMatchError](err); other {
		return fmt.Errorf("%s: %w, or is damaged", r.path, ErrOtherKey)
	} else if err != nil {
		return r.damaged(err)
	}
	return nil
}

func (r *decrypter) damaged(how error) error { return fmt.Errorf("%s is damaged: %v", r.path, how) }

func (r *decrypter) Close() error {
	file := r.file
	if file == nil {
		return nil
	}
	r.file = nil
	return file.Close()
}
