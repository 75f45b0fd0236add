package home

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"kestrelsound.coop/islandline/charter"
)

// A KeyFile is one person's secret, with the account it is usually used for.
type KeyFile struct {
	Secret  *charter.Secret `json:"secret"`
	Account string          `json:"account,omitempty"`
}

// Create writes a new key file, NAME.key, and its public half beside it as
// NAME.pub. It fails with fs.ErrExist rather than replace either.
func (k KeyFile) Create(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if _, err := os.Lstat(PublicKeyFile(path)); err == nil {
		return &fs.PathError{Op: "create", Path: PublicKeyFile(path), Err: fs.ErrExist}
	}
	if err := CreateFile(path, marshal(k), secret); err != nil {
		return err
	}
	return WriteFile(PublicKeyFile(path), fmt.Appendln(nil, k.Secret.Key()), public)
}

// Update rewrites a key file after a change to its account.
func (k KeyFile) Update(path string) error { return WriteFile(path, marshal(k), secret) }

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
	text, err := os.ReadFile(path)
	if err != nil {
		return key, err
	}
	if err := key.UnmarshalText([]byte(strings.TrimSpace(string(text)))); err != nil {
		return key, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}
