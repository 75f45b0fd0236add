package home

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	public fs.FileMode = 0o644
	secret fs.FileMode = 0o600
)

// WriteFile replaces a file durably: a crash leaves the old content or the new.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	return StreamFile(path, mode, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
}

// StreamFile is WriteFile for content that write produces as it goes. If write
// fails, the file is left as it was.
func StreamFile(path string, mode fs.FileMode, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	// Drives formatted with FAT have no modes, and refuse to set one.
	_ = file.Chmod(mode)
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// StreamNewFile is StreamFile for a file that must not exist. It fails with
// fs.ErrExist if one does, before or after write.
func StreamNewFile(path string, mode fs.FileMode, write func(io.Writer) error) error {
	absent := func() error {
		_, err := os.Lstat(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return cmp.Or(err, fmt.Errorf("%s: %w; name another", path, fs.ErrExist))
	}
	if err := absent(); err != nil {
		return err
	}
	return StreamFile(path, mode, func(w io.Writer) error { return cmp.Or(write(w), absent()) })
}

// CreateFile writes a new file durably, and fails with fs.ErrExist rather than
// replace one.
func CreateFile(path string, content []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		os.Remove(path)
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// SyncDir makes the names in a directory durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func marshal(content any) []byte {
	text, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		panic(err) // Every type written here can be marshalled.
	}
	return append(text, '\n')
}

// readJSON refuses unknown fields, so that a misspelt setting is not ignored.
func readJSON(path string, content any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(content); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
