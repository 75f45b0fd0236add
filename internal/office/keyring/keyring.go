// Package keyring holds an office's keys. It chooses the one that a command acts with, asks for its
// passphrase, and finds the accounts and roles that it has. An [Actor] is a key at work on one of those.
package keyring

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// A Keyring is the office's directory of keys.
type Keyring struct {
	*office.Office
	// unlocked has the secrets whose passphrases have been given.
	unlocked map[charter.Key]*charter.Secret
}

// NewKeyring reads nothing yet.
func NewKeyring(o *office.Office) *Keyring {
	return &Keyring{Office: o, unlocked: map[charter.Key]*charter.Secret{}}
}

// A Key is a key file on this machine.
type Key struct {
	home.KeyFile
	Name, Path string
}

func looksLikeAPath(text string) bool {
	return strings.ContainsAny(text, "./"+string(filepath.Separator))
}

// KeyPath takes a bare word for the name of a key in the office's directory.
func (k *Keyring) KeyPath(name string) string {
	if looksLikeAPath(name) {
		return name
	}
	return k.Path("keys", name+".key")
}

// ReadKey takes a name or a path. It leaves the key locked.
func (k *Keyring) ReadKey(name string) (Key, error) {
	path := k.KeyPath(name)
	file, err := home.ReadKeyFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = failure.Usagef("there is no key at %s", path).Hinting(`"islandline key list" shows the keys you hold`)
	}
	return Key{file, strings.TrimSuffix(filepath.Base(path), ".key"), path}, err
}

// KeyFiles leaves out hidden files, such as the "._NAME.key" that a Mac puts beside each on a stick.
func (k *Keyring) KeyFiles() (paths []string) {
	entries, _ := os.ReadDir(k.Path("keys"))
	for _, entry := range entries {
		path := k.Path("keys", entry.Name())
		if strings.EqualFold(filepath.Ext(path), ".key") && !strings.HasPrefix(entry.Name(), ".") && durable.Exists(path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// Candidates returns the key named by --as, or else all in the directory.
func (k *Keyring) Candidates() (keys []Key, err error) {
	k.Given.Heed("as")
	names := []string{k.As}
	if k.As == "" {
		names = k.KeyFiles()
	}
	for _, name := range names {
		key, err := k.ReadKey(name)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// ChosenKey returns the key named by --as, or else the only one that fits.
func (k *Keyring) ChosenKey(whose string, fits func(Key) bool) (Key, error) {
	keys, err := k.Candidates()
	if err != nil {
		return Key{}, err
	}
	if k.As == "" && len(keys) > 1 {
		keys = slices.DeleteFunc(keys, func(key Key) bool { return !fits(key) })
	}
	if len(keys) != 1 {
		return Key{}, failure.Usagef("%s holds %d keys that could be %s", k.Path("keys"), len(keys), whose).
			Hinting(`name one with --as; "islandline key list" shows them`)
	}
	return keys[0], nil
}

// ParsePublicKey accepts a key in hexadecimal, the path of a public key's file, or a
// held key's name. A path is never looked for among the held keys.
func (k *Keyring) ParsePublicKey(text string) (key charter.Key, err error) {
	key, mistyped := home.ParsePublicKey(text)
	if mistyped == nil {
		return key, nil
	}
	path := text
	if held := k.KeyPath(text); strings.HasSuffix(held, ".key") && office.Exists(home.PublicKeyFile(held)) {
		if held != text && office.Exists(text) {
			return key, failure.Usagef("%s is both a file and the name of a key that you hold", text).
				Hinting("write ./%s or %s", text, home.PublicKeyFile(held))
		}
		path = home.PublicKeyFile(held)
	}
	key, err = home.ReadPublicKey(path)
	if !office.Exists(path) && len(text) > len(key) && !looksLikeAPath(text) {
		err = mistyped
	}
	if err != nil {
		return key, failure.Usagef("%q is not 64 hexadecimal digits, a .pub file, or the name of a key: %v", text, err)
	}
	return key, nil
}

// ParseAddress accepts an address, or the name of a held key that has one.
func (k *Keyring) ParseAddress(text string) (charter.Address, error) {
	address, err := k.Charter.ParseAddress(text)
	if err != nil {
		key, keyErr := k.ReadKey(text)
		if keyErr != nil || key.Account == "" {
			return address, badAddress(err)
		}
		return k.Charter.ParseAddress(key.Account)
	}
	return address, nil
}

func badAddress(err error) *failure.Error {
	if errors.Is(err, charter.ErrNoRegion) {
		return failure.Usagef("%v", err).Hinting(office.NewRegionsHint)
	}
	return failure.Usagef("%v", err)
}

// RememberAccount records the account that a command has just given to a key, if
// that was named as one of this machine's, and has no other use.
func (k *Keyring) RememberAccount(name, address string) error {
	key, err := k.ReadKey(name)
	if err != nil || looksLikeAPath(name) || len(k.UsesOf(key)) > 0 {
		return nil
	}
	key.Account = address
	return key.Update(key.Path)
}

// ForgetOtherAccounts is for accounts that have just been opened. A key of this machine that
// had been using another now has two, so its name must stand for neither until its holder chooses.
func (k *Keyring) ForgetOtherAccounts(addressOf map[charter.Key]string) error {
	for _, path := range k.KeyFiles() {
		key, err := k.ReadKey(path)
		if err != nil || key.Account == "" {
			continue
		}
		other := key.Account
		address := addressOf[key.Public()]
		if address == "" || address == other {
			continue
		}
		key.Account = ""
		if err := key.Update(key.Path); err != nil {
			return err
		}
		fmt.Fprintf(k.Stderr, "The key %s used %s, and now has %s too. Choose one with \"islandline key use --as %s ADDRESS\".\n", key.Name, other, address, key.Name)
	}
	return nil
}

func (k *Keyring) UsesOf(key Key) []string {
	uses := strings.Fields(key.Account)
	if k.ReadCharter() != nil {
		return uses // Keys are made before there is a charter.
	}
	if slices.Contains(k.Charter.Trustees.Keys, key.Public()) {
		uses = append(uses, "trustee")
	}
	for _, role := range []Role{Registrar, Treasurer, Operator} {
		for _, region := range k.regionsOf(key, role) {
			uses = append(uses, role.Name+" in "+region.Name)
		}
	}
	return uses
}
