package drive

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"kestrelsound.coop/islandline/internal/sys/durable"
)

// Letters go between harbour offices, beside the cargo, and no node sees them. Anyone may have changed one.
const lettersDir = "letters"

// PutLetter replaces the letter of a name.
func (d *Drive) PutLetter(name string, write func(io.Writer) error) error {
	dir := filepath.Join(d.root, lettersDir)
	if err := d.makeDir(dir); err != nil {
		return err
	}
	path := filepath.Join(dir, name)
	if err := durable.Remove(d.disk, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.StreamNewFile(path, 0o644, write)
}

// OpenLetter returns an error that is fs.ErrNotExist if there is none of that name.
func (d *Drive) OpenLetter(name string) (io.ReadCloser, error) {
	dir := filepath.Join(d.root, lettersDir)
	if err := noLink(dir); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, name)
	if info, err := os.Lstat(path); err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() {
		return nil, errors.New(path + " is not a plain file")
	}
	return d.open(path)
}
