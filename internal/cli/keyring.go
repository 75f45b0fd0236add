package cli

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
)

// A heldKey is a key file on this machine.
type heldKey struct {
	home.KeyFile
	name, path string
}

// keyPath takes a bare word for the name of a key in the session's directory.
func (s *session) keyPath(name string) string {
	if strings.ContainsAny(name, "./") {
		return name
	}
	return s.path("keys", name+".key")
}

func (s *session) readKey(name string) (heldKey, error) {
	path := s.keyPath(name)
	file, err := home.ReadKeyFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = usagef("there is no key at %s", path).hinting(`"islandline key list" shows the keys you hold`)
	}
	return heldKey{file, strings.TrimSuffix(filepath.Base(path), ".key"), path}, err
}

// candidates returns the key named by --as, or else all in the directory.
func (s *session) candidates() (keys []heldKey, err error) {
	names := []string{s.As}
	if s.As == "" {
		names, _ = filepath.Glob(s.path("keys", "*.key"))
	}
	for _, name := range names {
		key, err := s.readKey(name)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// chosenKey returns the key named by --as, or else the only one that fits.
func (s *session) chosenKey(whose string, fits func(heldKey) bool) (heldKey, error) {
	keys, err := s.candidates()
	if err != nil {
		return heldKey{}, err
	}
	if s.As == "" && len(keys) > 1 {
		keys = slices.DeleteFunc(keys, func(key heldKey) bool { return !fits(key) })
	}
	if len(keys) != 1 {
		return heldKey{}, usagef("%s holds %d keys that could be %s", s.path("keys"), len(keys), whose).
			hinting(`name one with --as; "islandline key list" shows them`)
	}
	return keys[0], nil
}

// parsePublicKey accepts a key in hexadecimal, a .pub file, or a held key's name.
func (s *session) parsePublicKey(text string) (key charter.Key, err error) {
	if key.UnmarshalText([]byte(text)) == nil {
		return key, nil
	}
	if key, err = home.ReadPublicKey(home.PublicKeyFile(s.keyPath(strings.TrimSuffix(text, ".pub")))); err == nil {
		return key, nil
	}
	if key, err = home.ReadPublicKey(text); err != nil {
		return key, usagef("%q is not 64 hexadecimal digits, a .pub file, or the name of a key", text)
	}
	return key, nil
}

// parseAddress accepts an address, or the name of a held key that has one.
func (s *session) parseAddress(text string) (charter.Address, error) {
	address, err := s.charter.ParseAddress(text)
	if err != nil {
		key, keyErr := s.readKey(text)
		if keyErr != nil || key.Account == "" {
			return address, badAddress(err)
		}
		return s.charter.ParseAddress(key.Account)
	}
	return address, nil
}

func badAddress(err error) *failure {
	if errors.Is(err, charter.ErrNoRegion) {
		return usagef("%v", err).hinting(newRegions)
	}
	return usagef("%v", err)
}

// An actor is a key at work on an account. Officers work on the treasury's.
type actor struct {
	*client.Client
	key     heldKey
	region  *charter.Region
	account charter.AccountID
}

func (s *session) actor(key heldKey, address charter.Address) (*actor, error) {
	connected, err := s.connect(address.Region)
	if err != nil {
		return nil, err
	}
	return &actor{connected.As(key.Secret), key, s.charter.Region(address.Region), address.Account}, nil
}

// member returns the account that the chosen key spends: its own, a treasury,
// or with --region, its travel purse there.
func (s *session) member() (*actor, error) {
	if err := s.readCharter(); err != nil {
		return nil, err
	}
	key, err := s.chosenKey("an account's", func(key heldKey) bool { return key.Account != "" })
	if err != nil {
		return nil, err
	}
	if regions := s.regionsOf(key, treasurer); len(regions) == 1 {
		return s.actor(key, charter.Address{Region: regions[0].ID, Account: charter.Treasury})
	}
	address, err := s.charter.ParseAddress(key.Account)
	if err == nil && (s.Region == "" || s.Region == s.regionName(address.Region)) {
		return s.actor(key, address)
	}
	return s.findAccount(key)
}

// findAccount asks a region which account a key has there. A key that knew of
// none remembers the answer.
func (s *session) findAccount(key heldKey) (*actor, error) {
	if s.Region == "" {
		return nil, usagef("the key %s has no account that this machine knows of", key.name).
			hinting("if it has been given one, name the region with --region, this once")
	}
	region, err := s.parseRegion(s.Region)
	if err != nil {
		return nil, err
	}
	found, err := s.actor(key, charter.Address{Region: region.ID})
	if err != nil {
		return nil, err
	}
	addresses, err := found.FindAccounts(s.patience())
	if err != nil {
		return nil, err
	} else if len(addresses) == 0 {
		return nil, failf("the key %s has no account in %s", key.name, region.Name).
			hinting("a travel purse opens when its first money arrives, by link or by boat")
	} else if len(addresses) > 1 {
		return nil, usagef("the key %s may use %s", key.name, strings.Join(addresses, " and ")).
			hinting(`put one of them in %s as "account"`, key.path)
	}
	address, err := s.charter.ParseAddress(addresses[0])
	if err == nil && key.Account == "" {
		key.Account = addresses[0]
		err = key.Update(key.path)
	}
	found.account = address.Account
	return found, err
}
