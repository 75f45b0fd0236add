package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// A heldKey is a key file on this machine.
type heldKey struct {
	home.KeyFile
	name, path string
}

func looksLikeAPath(text string) bool {
	return strings.ContainsAny(text, "./"+string(filepath.Separator))
}

// keyPath takes a bare word for the name of a key in the session's directory.
func (s *session) keyPath(name string) string {
	if looksLikeAPath(name) {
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

// keyFiles leaves out hidden files, such as the "._NAME.key" that a Mac puts beside each on a stick.
func (s *session) keyFiles() (paths []string) {
	entries, _ := os.ReadDir(s.path("keys"))
	for _, entry := range entries {
		path := s.path("keys", entry.Name())
		if strings.EqualFold(filepath.Ext(path), ".key") && !strings.HasPrefix(entry.Name(), ".") && durable.Exists(path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// candidates returns the key named by --as, or else all in the directory.
func (s *session) candidates() (keys []heldKey, err error) {
	s.given.heed("as")
	names := []string{s.As}
	if s.As == "" {
		names = s.keyFiles()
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

// parsePublicKey accepts a key in hexadecimal, the path of a public key's file, or a
// held key's name. A path is never looked for among the held keys.
func (s *session) parsePublicKey(text string) (key charter.Key, err error) {
	key, mistyped := home.ParsePublicKey(text)
	if mistyped == nil {
		return key, nil
	}
	path := text
	if held := s.keyPath(text); strings.HasSuffix(held, ".key") && exists(home.PublicKeyFile(held)) {
		if held != text && exists(text) {
			return key, usagef("%s is both a file and the name of a key that you hold", text).
				hinting("write ./%s or %s", text, home.PublicKeyFile(held))
		}
		path = home.PublicKeyFile(held)
	}
	key, err = home.ReadPublicKey(path)
	if !exists(path) && len(text) > len(key) && !looksLikeAPath(text) {
		err = mistyped
	}
	if err != nil {
		return key, usagef("%q is not 64 hexadecimal digits, a .pub file, or the name of a key: %v", text, err)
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
	// presumed means that only its key's name named the treasury, and the region has yet to say that the key has no other account.
	presumed bool
}

func (s *session) actor(key heldKey, address charter.Address) (*actor, error) {
	key, err := s.unlock(key)
	if err := cmp.Or(err, s.given.checkHeeded()); err != nil {
		return nil, err
	}
	connected, err := s.connect(address.Region)
	if err != nil {
		return nil, err
	}
	return &actor{Client: connected.As(key.Secret), key: key, region: s.charter.Region(address.Region), account: address.Account}, nil
}

func (s *session) addressOf(a *actor) string {
	return s.charter.FormatAddress(charter.Address{Region: a.region.ID, Account: a.account})
}

// member returns the account that the chosen key spends: its own, a treasury,
// or with --region, its travel purse there. If it could be either of the first two,
// --account must say which.
func (s *session) member() (*actor, error) {
	if err := s.readCharter(); err != nil {
		return nil, err
	}
	s.given.heed("account", "region")
	if s.Account == "treasury" {
		return s.officer(treasurer)
	}
	key, err := s.chosenKey("an account's", func(key heldKey) bool { return key.Account != "" })
	if err != nil {
		return nil, err
	}
	if s.Account != "" {
		return s.namedAccount(key)
	}
	own, err := s.charter.ParseAddress(key.Account)
	hasOwn := err == nil
	treasuries := s.regionsOf(key, treasurer)
	switch {
	case len(treasuries) > 0 && hasOwn && own.Account != charter.Treasury:
		return nil, eitherAccount(key, key.Account, treasuries[0])
	case len(treasuries) == 1:
		return s.presumeTreasury(key, treasuries[0])
	case hasOwn && (s.Region == "" || s.Region == s.regionName(own.Region)):
		return s.actor(key, own)
	}
	return s.findAccount(key)
}

// presumeTreasury is for a treasurer's key that has no other account, as far as this machine knows.
// Its holder may have one elsewhere and be thinking of her purse, so she must have named the key for the office alone.
func (s *session) presumeTreasury(key heldKey, region *charter.Region) (*actor, error) {
	if s.As == "" || key.name != treasurer.name && key.name != region.Name+"-"+treasurer.name {
		return nil, usagef("the key %s may use the treasury of %s, which is used only when it is named", key.name, region.Name).
			hinting(`name it with --account treasury, or your own account with --account ADDRESS`)
	}
	treasury, err := s.actor(key, charter.Address{Region: region.ID, Account: charter.Treasury})
	if err != nil {
		return nil, err
	}
	treasury.presumed = true
	return treasury, nil
}

func eitherAccount(key heldKey, own string, treasury *charter.Region) error {
	return usagef("the key %s may use both %s and the treasury of %s", key.name, own, treasury.Name).
		hinting(`name one with --account: its address, or "treasury"`)
}

func (s *session) namedAccount(key heldKey) (*actor, error) {
	address, err := s.charter.ParseAddress(s.Account)
	if err != nil {
		return nil, badAddress(err)
	}
	s.given.heed("region")
	if s.Region != "" && s.Region != s.regionName(address.Region) {
		return nil, usagef("%s is not in %s", s.Account, s.Region)
	}
	return s.actor(key, address)
}

// findAccount asks a region for a key's travel purse there. Anyone may add any key to their own
// account, so no other account that lists the key is taken for its holder's until she names it.
func (s *session) findAccount(key heldKey) (*actor, error) {
	if s.Region == "" {
		return nil, usagef("the key %s has no account that this machine knows of", key.name).
			hinting(`if it has been given one, run "islandline key use ADDRESS"; add --region to see which accounts list it`)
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
	}
	if key.Account != "" {
		return s.findPurse(found, addresses)
	}
	if len(addresses) == 0 {
		return nil, failf("the key %s has no account in %s", key.name, region.Name)
	}
	return nil, usagef("the key %s is listed by %s, but anyone may add any key to their own account", key.name, strings.Join(addresses, " and ")).
		hinting(`check your address with whoever gave you the account, and run "islandline key use ADDRESS"`)
}

// findPurse gives an actor the one of some accounts that is a purse of its key's own account.
// If none is, the actor comes back as it was, beside the error.
func (s *session) findPurse(traveller *actor, addresses []string) (*actor, error) {
	for _, written := range addresses {
		address, err := s.charter.ParseAddress(written)
		if err != nil {
			return nil, err
		}
		account, err := traveller.Account(s.patience(), address.Account)
		if err != nil {
			return nil, err
		}
		if account.Home == traveller.key.Account {
			traveller.account = address.Account
			return traveller, s.checkPurse(traveller.key, account)
		}
	}
	none := failf("the key %s has no account in %s that is a purse of %s", traveller.key.name, traveller.region.Name, traveller.key.Account)
	if len(addresses) > 0 {
		return traveller, none.hinting("a travel purse opens when its first money arrives. To use %s, name it with --account", strings.Join(addresses, " or "))
	}
	return traveller, none.hinting("a travel purse opens when its first money arrives, by link or by boat")
}

func (s *session) checkPurse(key heldKey, purse client.Account) error {
	address, err := s.charter.ParseAddress(purse.Home)
	if err != nil {
		return err
	}
	atHome, err := s.actor(key, address)
	if err != nil {
		return err
	}
	if err = atHome.CheckPurse(s.patience(), purse); errors.Is(err, client.ErrDisowned) {
		return failf("%s does not know %s as the purse of %s. Nothing was done", atHome.region.Name, purse.Address, purse.Home).
			hinting("if the purse has just been replaced, wait for the next link or boat. Otherwise tell a registrar, since a thief may have made it up. To use it all the same, name it with --account")
	}
	return err
}

// rememberAccount records the account that a command has just given to a key, if
// that was named as one of this machine's, and has no other use.
func (s *session) rememberAccount(name, address string) error {
	key, err := s.readKey(name)
	if err != nil || looksLikeAPath(name) || len(s.usesOf(key)) > 0 {
		return nil
	}
	key.Account = address
	return key.Update(key.path)
}

// forgetOtherAccounts is for accounts that have just been opened. A key of this machine that
// had been using another now has two, so its name must stand for neither until its holder chooses.
func (s *session) forgetOtherAccounts(opened []openedAccount) error {
	addressOf := map[charter.Key]string{}
	for _, account := range opened {
		if !account.closed {
			addressOf[account.Key] = account.address
		}
	}
	for _, path := range s.keyFiles() {
		key, err := s.readKey(path)
		if err != nil || key.Account == "" {
			continue
		}
		other := key.Account
		address := addressOf[key.Public()]
		if address == "" || address == other {
			continue
		}
		key.Account = ""
		if err := key.Update(key.path); err != nil {
			return err
		}
		fmt.Fprintf(s.stderr, "The key %s used %s, and now has %s too. Choose one with \"islandline key use --as %s ADDRESS\".\n", key.name, other, address, key.name)
	}
	return nil
}
