package cli

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

type keyCommand struct {
	New    newKeyCommand    `cmd:"" help:"Make a key on this machine."`
	List   listKeysCommand  `cmd:"" help:"List the keys on this machine."`
	Use    useKeyCommand    `cmd:"" help:"Say which account is yours, once it has been given to a key on this machine."`
	Show   showKeysCommand  `cmd:"" help:"List the keys that may use your account."`
	Add    addKeyCommand    `cmd:"" help:"Let another device's key use your account."`
	Revoke revokeKeyCommand `cmd:"" help:"End a key's rights for good."`

	Passphrase passphraseCommand `cmd:"" help:"Give a key on this machine a passphrase, or change it."`
}

type newKeyCommand struct {
	Name string `arg:"" help:"A name, or a path that ends in .key."`
	// NoPassphrase saves a prompt and about a second in each command. It is off since whoever copies the file could
	// then sign. Use it for a timer's or a server's key. See journal/files-that-people-save.md.
	NoPassphrase bool `env:"ISLANDLINE_NO_PASSPHRASE" help:"Keep the secret in the clear, as for a timer or a server, unless --passphrase-file is given too. Otherwise a passphrase is asked for, or taken from --passphrase-file."`
}

func (c newKeyCommand) Run(s *session) (err error) {
	key, path := home.KeyFile{Secret: charter.NewSecret()}, s.keys.KeyPath(c.Name)
	if isBlank(c.Name) || !strings.HasSuffix(path, ".key") {
		return failure.Usagef("%q is neither a name, which has no dot or slash, nor a path that ends in .key", c.Name)
	}
	taken := durable.Exists(path) || durable.Exists(home.PublicKeyFile(path))
	inDemo := localnet.IsLaidOut(s.Path()) && path != c.Name && s.PassphraseFile == ""
	if (!c.NoPassphrase || s.Given.Has("passphrase-file")) && !inDemo && !taken {
		if key, err = s.keys.Lock(key, s.PassphraseFile); err != nil {
			return err
		}
	}
	if err := key.Create(path); errors.Is(err, fs.ErrExist) {
		return failure.Usagef("%s or its public half exists, and a key is never replaced", path)
	} else if err != nil {
		return err
	}
	return s.report(fields{"key": key.Public(), "file": path},
		"%s\nThat is the public key, also in %s. Keep %s to yourself.", key.Public(), home.PublicKeyFile(path), path)
}

// checksumOf returns eight digits that depend on all of a key's. The wallet shows the same.
func checksumOf(key charter.Key) string {
	sum := sha256.Sum256([]byte(key.String()))
	return hex.EncodeToString(sum[:4])
}

type listKeysCommand struct{}

func (listKeysCommand) Run(s *session) error {
	keys, err := s.keys.Candidates()
	if err != nil {
		return err
	}
	listed := []fields{}
	var p describe.Page
	p.Line("name\tuse\tkey\tchecksum")
	for _, key := range keys {
		uses := s.keys.UsesOf(key)
		listed = append(listed, fields{"name": key.Name, "key": key.Public(), "checksum": checksumOf(key.Public()), "uses": uses})
		p.Line("%s\t%s\t%s\t%s", key.Name, strings.Join(uses, ", "), key.Public(), checksumOf(key.Public()))
	}
	return s.report(listed, "%s", &p)
}

type useKeyCommand struct {
	Address string `arg:"" help:"As the registrar or the account's holder told it to you."`
}

func (c useKeyCommand) Run(s *session) error {
	if err := s.ReadCharter(); err != nil {
		return err
	}
	key, err := s.keys.ChosenKey("meant", func(key keyring.Key) bool { return len(s.keys.UsesOf(key)) == 0 })
	if err != nil {
		return err
	}
	s.Account = c.Address
	member, err := s.keys.NamedAccount(key)
	if err != nil {
		return err
	}
	account, err := member.Account(s.Patience(), member.AccountID)
	if err != nil {
		return err
	}
	key.Account = cmp.Or(account.Home, account.Address) // A purse is found from its home.
	if err := key.Update(key.Path); err != nil {
		return err
	}
	return s.report(fields{"name": key.Name, "account": key.Account}, "The key %s now uses %s.", key.Name, key.Account)
}

type showKeysCommand struct{}

func (showKeysCommand) Run(s *session, member *keyring.Actor) error {
	account, err := member.Account(s.Patience(), member.AccountID)
	if err != nil {
		return err
	}
	var p describe.Page
	p.Line("key\tmay\t")
	for _, held := range account.Keys {
		may, remark := "pay", ""
		if held.ReadOnly {
			may = "read"
		} else if held.Confined {
			may = "pay within the limit"
		}
		if held.Key == member.Key.Public() {
			remark = "this one"
		}
		p.Line("%s\t%s\t%s", held.Key, may, remark)
	}
	return s.report(account.Keys, "%s", &p)
}

type keyChange struct {
	Key   string       `arg:"" help:"A public key: hexadecimal, a .pub file, or a name."`
	Order outbox.Flags `embed:""`
}

func (c keyChange) resolve(s *session) (*keyring.Actor, charter.Key, error) {
	key, err := s.keys.ParsePublicKey(c.Key)
	if err != nil {
		return nil, key, err
	}
	member, err := s.keys.Member()
	return member, key, err
}

type addKeyCommand struct {
	Change   keyChange `embed:""`
	ReadOnly bool      `xor:"rights" help:"Let it read and not spend, as for a till or a bookkeeper."`
	Confined bool      `xor:"rights" help:"Let it only read and pay, under the daily limit, as for a plain phone. It needs level 4."`
}

func (c addKeyCommand) Run(s *session) error {
	member, key, err := c.Change.resolve(s)
	if err != nil {
		return err
	}
	receipt, err := s.outbox.Send(member, c.Change.Order, order.AddKey{Key: key, ReadOnly: c.ReadOnly, Confined: c.Confined})
	if err != nil {
		return err
	}
	if err := s.keys.RememberAccount(c.Change.Key, s.keys.AddressOf(member)); err != nil {
		return err
	}
	return s.reportApplied(receipt, c.Change.Order, nil, `Added. On that device, run "islandline key use %s".`, s.keys.AddressOf(member))
}

type revokeKeyCommand struct {
	Change keyChange `embed:""`
}

func (c revokeKeyCommand) Run(s *session) error {
	member, key, err := c.Change.resolve(s)
	if err != nil {
		return err
	}
	revoke := order.RevokeKey{Key: key}
	if s.keys.AddressOf(member) != member.Key.Account {
		account, err := member.Account(s.Patience(), member.AccountID)
		if keyring.IsInDoubt(err) {
			account.Home = member.Key.Account
		} else if err != nil {
			return err
		}
		if account.Home != "" {
			return s.revokeAbroad(member, account.Home, c.Change.Order, revoke)
		}
	}
	return s.revoke(member, c.Change.Order, revoke, revoked)
}

// revoke gives the refusal of a key that is gone only once a restore would not bring it back.
func (s *session) revoke(by *keyring.Actor, flags outbox.Flags, revoke order.RevokeKey, done string, args ...any) error {
	err := s.sendAndReport(by, flags, revoke, done, args...)
	if isUnknownKey(err) {
		return cmp.Or(s.outbox.ConfirmCopied(by, s.keys.AddressOf(by)+" has no such key. It may have been revoked before"), err)
	}
	return err
}

func isUnknownKey(err error) bool {
	return err != nil && failure.Of(err).Code == client.Code(ledger.UnknownKey.Code())
}

const revoked = "Revoked. A travel purse hears of it by the next link or boat. " +
	"Any standing allowance, mandate or waiting raise of the limit that the key gave has ended."

// reportCameFirst reports whether home turned a revocation away because it had had it from the purse.
func reportCameFirst(member *keyring.Actor, key charter.Key, err error) bool {
	revokedItself := member != nil && member.Key.Public() == key && failure.Of(err).Code == client.CodeNotEntitled
	return isUnknownKey(err) || revokedItself
}

// revokeAbroad revokes a key at a purse, which cannot wait for a boat, and then at its home, which the purse's report may take weeks to reach.
func (s *session) revokeAbroad(purse *keyring.Actor, home string, flags outbox.Flags, revoke order.RevokeKey) error {
	// The purse may have done so on an earlier try, and may hear from home in any case.
	abroad := s.revoke(purse, flags, revoke, "The purse in %s no longer takes that key.", purse.Region.Name)
	address, err := s.Charter.ParseAddress(home)
	if err != nil {
		return err
	}
	member, err := s.keys.Actor(purse.Key, address)
	if err == nil {
		if flags.ID != nil {
			flags.Generation = &member.Region.Generation // That given was the purse's region's, and to revoke twice does no harm.
		}
		err = s.revoke(member, flags, revoke, revoked)
	}
	if abroad == nil && err != nil && reportCameFirst(member, revoke.Key, err) {
		return s.report(fields{"revoked": revoke.Key}, revoked)
	}
	if isUnknownKey(abroad) && isUnknownKey(err) {
		return err
	}
	if err != nil {
		if abroad != nil {
			s.fail(abroad)
		}
		f := failure.Of(err)
		deniesAnyChange := f.Exit == failure.Busy || f.Exit == failure.NotNow
		if abroad == nil && deniesAnyChange || abroad != nil && failure.Of(abroad).Exit == failure.Unknown {
			f.Answer, f.Exit = client.Unknown, failure.Unknown // Home's answer is not true of the whole.
		}
		f.Message = fmt.Sprintf("the key may still be able to spend %s, at home: %s", home, f.Message)
		return f.Hinting("revoke it there, without --region, once %s can be reached; or have a registrar there freeze the account", s.RegionName(address.Region))
	}
	if isUnknownKey(abroad) {
		return nil
	}
	return abroad
}
