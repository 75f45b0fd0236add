package home

import (
	"bytes"
	"encoding/pem"
	"errors"
	"path/filepath"

	"kestrelsound.coop/islandline/internal/sys/durable"
)

// lockedBlock is an age file in its armour, so that the program age opens it too.
const lockedBlock = "AGE ENCRYPTED FILE"

// A Safe is the directory of an [Authority], and the way to its keeper's passphrase.
type Safe struct {
	Dir string
	// Choose gives the passphrase for a secret that has none. If it is nil, the secret is kept in the clear.
	Choose func() (string, error)
	// Ask calls try with the keeper's passphrase, and may do so again after [ErrWrongPassphrase].
	Ask func(try func(passphrase string) error) error
}

func (s Safe) keyFile() string { return filepath.Join(s.Dir, authorityKeyFile) }

// createKey never lets a secret that is to be locked reach the disk in the clear.
func (s Safe) createKey() ([]byte, error) {
	plain, err := newCertificateKey()
	if err != nil {
		return nil, err
	}
	text, err := s.lock(plain)
	if err != nil {
		return nil, err
	}
	return plain, durable.CreateFile(s.keyFile(), text, secret)
}

func (s Safe) lock(plain []byte) ([]byte, error) {
	if s.Choose == nil {
		return plain, nil
	}
	passphrase, err := s.Choose()
	if err != nil {
		return nil, err
	}
	locked, err := lock(plain, passphrase)
	return pem.EncodeToMemory(&pem.Block{Type: lockedBlock, Bytes: locked}), err
}

// readKey returns the secret as PEM.
func (s Safe) readKey() (plain []byte, err error) {
	text, err := ReadDocument(s.keyFile())
	block, _ := pem.Decode(text)
	switch {
	case err != nil || block == nil || block.Type != lockedBlock:
		return text, err
	case s.Ask == nil:
		return nil, errors.New("the authority's secret has a passphrase")
	}
	err = s.Ask(func(passphrase string) (err error) {
		plain, err = unlock(block.Bytes, passphrase)
		return err
	})
	return plain, err
}

// Lock gives a passphrase to a secret that is in the clear, and reports whether it did.
func (s Safe) Lock() (bool, error) {
	text, err := ReadDocument(s.keyFile())
	if err != nil || s.Choose == nil || bytes.Contains(text, []byte(lockedBlock)) {
		return false, err
	}
	if text, err = s.lock(text); err != nil {
		return false, err
	}
	return true, durable.WriteFile(s.keyFile(), text, secret)
}
