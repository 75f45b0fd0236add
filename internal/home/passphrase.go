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

// Lock returns the key under a passphrase, which is normalised since keyboards spell accents in two ways.
// The console opens the same file, in pages/console/key-file.js.
func (k KeyFile) Lock(passphrase string) (KeyFile, error) {
	recipient, err := age.NewScryptRecipient(norm.NFC.String(passphrase))
	if err != nil {
		return k, err
	}
	var locked bytes.Buffer
	sealer, err := age.Encrypt(&locked, recipient)
	if err != nil {
		return k, err
	}
	seed, _ := k.Secret.MarshalText()
	_, err = sealer.Write(seed)
	if err := errors.Join(err, sealer.Close()); err != nil {
		return k, err
	}
	k.Locked, k.Key = locked.Bytes(), k.Secret.Key()
	return k, nil
}

// Unlock returns the secret of a locked key.
func (k KeyFile) Unlock(passphrase string) (*charter.Secret, error) {
	identity, err := age.NewScryptIdentity(norm.NFC.String(passphrase))
	if err != nil {
		return nil, ErrWrongPassphrase
	}
	opened, err := age.Decrypt(bytes.NewReader(k.Locked), identity)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, ErrWrongPassphrase
	} else if err != nil {
		return nil, fmt.Errorf("the file is damaged: %w", err)
	}
	secret := new(charter.Secret)
	seed, err := io.ReadAll(opened)
	if err != nil || secret.UnmarshalText(seed) != nil || secret.Key() != k.Key {
		return nil, errors.New("the file is damaged: its secret is not that of its key")
	}
	return secret, nil
}
