package home

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"unicode"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// A KeyFile is one person's secret, with the account it is usually used for.
type KeyFile struct {
	// Secret is nil in a file that has a passphrase, until [KeyFile.Unlock] has given it.
	Secret *charter.Secret `json:"secret,omitempty"`
	// Locked is the secret as an age file, and Key its public half.
	Locked  []byte      `json:"locked,omitempty"`
	Key     charter.Key `json:"key,omitzero"`
	Account string      `json:"account,omitempty"`
}

// Public returns the public half, for which no passphrase is needed.
func (k KeyFile) Public() charter.Key {
	if k.Secret != nil {
		return k.Secret.Key()
	}
	return k.Key
}

func (k KeyFile) marshal() []byte {
	if k.Locked != nil {
		k.Secret = nil
	}
	return marshal(k)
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
	err := durable.CreateFile(path, k.marshal(), secret)
	if err == nil {
		return k.writePublic(path)
	}
	if found, unread := ReadKeyFile(path); unread == nil && errors.Is(err, fs.ErrExist) {
		return cmp.Or(found.writePublic(path), err)
	}
	return err
}

func (k KeyFile) writePublic(path string) error {
	return durable.CreateFile(PublicKeyFile(path), fmt.Appendln(nil, k.Public()), public)
}

// Update rewrites a key file after a change to its account or its passphrase.
func (k KeyFile) Update(path string) error { return durable.WriteFile(path, k.marshal(), secret) }

// PublicKeyFile returns the path of a key file's public half.
func PublicKeyFile(path string) string { return strings.TrimSuffix(path, ".key") + ".pub" }

// ReadKeyFile reads a key file.
func ReadKeyFile(path string) (key KeyFile, err error) {
	if err = readJSON(path, &key); err != nil {
		if _, notPublic := readHexKey(path); notPublic == nil {
			err = fmt.Errorf("%s is only the public half of a key: name the file that ends in .key", path)
		}
	} else if key.Secret == nil && key.Locked == nil {
		err = fmt.Errorf("%s holds no secret", path)
	}
	return key, err
}

// ReadOrCreateKeyFile reads a key file. If there is none, it saves a new key as protect returns it.
func ReadOrCreateKeyFile(path string, protect func(KeyFile) (KeyFile, error)) (KeyFile, error) {
	if !durable.Exists(path) {
		key, err := protect(KeyFile{Secret: charter.NewSecret()})
		if err != nil {
			return key, err
		}
		if err := key.Create(path); !errors.Is(err, fs.ErrExist) {
			return key, err
		}
	}
	return ReadKeyFile(path)
}

// ReadPublicKey reads a key file's public half.
func ReadPublicKey(path string) (charter.Key, error) {
	key, err := readHexKey(path)
	if err != nil {
		if _, notSecret := ReadKeyFile(path); notSecret == nil {
			err = fmt.Errorf("%s is a secret key, which should never leave its owner: use the file that ends in .pub", path)
		}
	}
	return key, err
}

func readHexKey(path string) (charter.Key, error) {
	text, err := ReadText(path)
	if err != nil {
		return charter.Key{}, err
	}
	key, err := ParsePublicKey(string(text))
	if err != nil {
		return key, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

// ParsePublicKey reads a key that may have been typed in groups, or wrapped in a mail.
func ParsePublicKey(text string) (key charter.Key, err error) {
	digits := strings.Join(strings.Fields(text), "")
	if err := key.UnmarshalText([]byte(digits)); err == nil {
		return key, nil
	}
	for _, character := range digits {
		if !unicode.Is(unicode.ASCII_Hex_Digit, character) {
			return key, fmt.Errorf("a key is 64 hexadecimal digits, and %q is not one", character)
		}
	}
	return key, fmt.Errorf("a key is 64 hexadecimal digits, and this has %d", len(digits))
}
