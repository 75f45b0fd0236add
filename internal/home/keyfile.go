package home

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/durable"
)

// A KeyFile is one person's secret, with the account it is usually used for.
type KeyFile struct {
	Secret  *charter.Secret `json:"secret"`
	Account string          `json:"account,omitempty"`
}

// Create writes a new key file, NAME.key, and its public half beside it as
// NAME.pub. It fails with fs.ErrExist rather than replace either, but gives
// a key that a cut left without its public half that half first.
func (k KeyFile) Create(path string) error {
	if err := durable.MakeDir(durable.Local, filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if durable.Exists(PublicKeyFile(path)) && !durable.Exists(path) {
		return &fs.PathError{Op: "create", Path: PublicKeyFile(path), Err: fs.ErrExist}
	}
	err := durable.CreateFile(path, marshal(k), secret)
	if err == nil {
		return k.writePublic(path)
	}
	if found, unread := ReadKeyFile(path); unread == nil && errors.Is(err, fs.ErrExist) {
		return cmp.Or(found.writePublic(path), err)
	}
	return err
}

func (k KeyFile) writePublic(path string) error {
	return durable.CreateFile(PublicKeyFile(path), fmt.Appendln(nil, k.Secret.Key()), public)
}

// Update rewrites a key file after a change to its account.
func (k KeyFile) Update(path string) error { return durable.WriteFile(path, marshal(k), secret) }

// PublicKeyFile returns the path of a key file's public half.
func PublicKeyFile(path string) string { return strings.TrimSuffix(path, ".key") + ".pub" }

// ReadKeyFile reads a key file.
func ReadKeyFile(path string) (key KeyFile, err error) {
	if err = readJSON(path, &key); err == nil && key.Secret == nil {
		err = fmt.Errorf("%s holds no secret", path)
	}
	return key, err
}

// ReadPublicKey reads a key file's public half.
func ReadPublicKey(path string) (key charter.Key, err error) {
	text, err := durable.ReadFile(path)
	if err != nil {
		return key, err
	}
	if err := key.UnmarshalText([]byte(strings.TrimSpace(string(text)))); err != nil {
		return key, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}
