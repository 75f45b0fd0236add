package home

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"golang.org/x/text/unicode/norm"

	"kestrelsound.coop/islandline/charter"
)

// ErrWrongPassphrase means that a key was locked with another.
var ErrWrongPassphrase = errors.New("that is not its passphrase")

// Lock returns the key under a passphrase. The console opens the same file, in pages/console/key-file.js.
func (k KeyFile) Lock(passphrase string) (KeyFile, error) {
	seed, _ := k.Secret.MarshalText()
	locked, err := lock(seed, passphrase)
	if err != nil {
		return k, err
	}
	k.Locked, k.Key = locked, k.Secret.Key()
	return k, nil
}

// Unlock returns the secret of a locked key.
func (k KeyFile) Unlock(passphrase string) (*charter.Secret, error) {
	seed, err := unlock(k.Locked, passphrase)
	if err != nil {
		return nil, err
	}
	secret := new(charter.Secret)
	if secret.UnmarshalText(seed) != nil || secret.Key() != k.Key {
		return nil, errors.New("the file is damaged: its secret is not that of its key")
	}
	return secret, nil
}

// lock normalises the passphrase, since keyboards spell accents in two ways.
func lock(plain []byte, passphrase string) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(norm.NFC.String(passphrase))
	if err != nil {
		return nil, err
	}
	var locked bytes.Buffer
	sealer, err := age.Encrypt(&locked, recipient)
	if err != nil {
		return nil, err
	}
	_, err = sealer.Write(plain)
	err = errors.Join(err, sealer.Close())
	return locked.Bytes(), err
}

func unlock(locked []byte, passphrase string) (plain []byte, err error) {
	identity, err := age.NewScryptIdentity(norm.NFC.String(passphrase))
	if err != nil {
		return nil, ErrWrongPassphrase
	}
	opened, err := age.Decrypt(bytes.NewReader(locked), identity)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, ErrWrongPassphrase
	}
	if err == nil {
		plain, err = io.ReadAll(opened)
	}
	if err != nil {
		return nil, fmt.Errorf("the file is damaged: %w", err)
	}
	return plain, nil
}
