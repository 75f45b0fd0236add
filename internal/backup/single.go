package backup

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// CreateFile makes one new encrypted file of the snapshot that write writes. There may be no key
// to open it with, so it checks the snapshot on its way there, and then reads the ciphertext back.
func (r Recipients) CreateFile(path string, write func(io.Writer) error) (info store.SnapshotInfo, err error) {
	written := sha256.New()
	err = durable.StreamNewFile(path, 0o600, func(file io.Writer) error {
		return r.Encrypt(io.MultiWriter(file, written), func(plain io.Writer) (err error) {
			var unwritten error
			snapshot := Piped(func(w io.Writer) error {
				unwritten = write(w)
				return unwritten
			})
			info, err = store.VerifySnapshot(io.TeeReader(snapshot, plain))
			snapshot.Close()
			if errors.Is(unwritten, io.ErrClosedPipe) {
				return cmp.Or(err, unwritten)
			}
			return cmp.Or(unwritten, err)
		})
	})
	if err != nil {
		return info, err
	}
	if err := checkHash(path, written.Sum(nil)); err != nil {
		return info, fmt.Errorf("%s was written, and does not read back: %w", path, err)
	}
	return info, nil
}

func checkHash(path string, want []byte) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	read := sha256.New()
	if _, err := io.Copy(read, file); err != nil {
		return err
	}
	if !bytes.Equal(read.Sum(nil), want) {
		return errors.New("its content has changed")
	}
	return nil
}
