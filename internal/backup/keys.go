package backup

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"filippo.io/age"

	"kestrelsound.coop/islandline/internal/sys/durable"
)

// ErrOtherKey means that a backup was made under another key than the one given.
var ErrOtherKey = errors.New("it was made under another key")

// A Key opens backups. Nothing that makes them needs it.
type Key struct{ identity *age.HybridIdentity }

// NewKey returns the text of a new key, as age-keygen would write it.
func NewKey() ([]byte, error) {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "# No backup can be restored without this key. Keep copies, apart from the backups.\n%s\n", identity), nil
}

// ParseKey reads what NewKey returned, or the same typed from paper, in any case and with any spaces.
func ParseKey(text []byte) (Key, error) {
	tidy := strings.NewReplacer("\ufeff", "", " ", "", "\t", "", "\r", "").Replace(strings.ToUpper(string(text)))
	identities, err := age.ParseIdentities(strings.NewReader(tidy))
	if err == nil && len(identities) == 1 {
		if identity, ok := identities[0].(*age.HybridIdentity); ok {
			return Key{identity}, nil
		}
	}
	return Key{}, errors.New("it is not a backup key") // The library's error might quote the secret.
}

// Recipients returns the key's public half, or none for the zero Key.
func (k Key) Recipients() Recipients {
	if k.identity == nil {
		return nil
	}
	return Recipients{k.identity.Recipient()}
}

// Decrypt opens what was encrypted to the key's public half.
func (k Key) Decrypt(from io.Reader) (io.Reader, error) {
	if k.identity == nil {
		return nil, ErrOtherKey
	}
	plain, err := age.Decrypt(from, k.identity)
	if _, other := errors.AsType[*age.NoIdentityMatchError](err); other {
		return nil, ErrOtherKey
	}
	return plain, err
}

// IsEncrypted reports whether a file begins as Encrypt's output does.
func IsEncrypted(file *bufio.Reader) bool {
	const intro = "age-encryption.org/"
	start, _ := file.Peek(len(intro))
	return string(start) == intro
}

// Recipients are the public halves of keys, any one of which opens a backup. They are kept off
// the backup's drive, so someone who has only that can neither read a backup nor add a file to it.
type Recipients []*age.HybridRecipient

// ParseRecipients reads one from each line that is not blank or a comment.
func ParseRecipients(text string) (recipients Recipients, err error) {
	for number, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		recipient, err := age.ParseHybridRecipient(line)
		if err != nil {
			return nil, fmt.Errorf("line %d is not the public half of a backup key", number+1) // It might be a secret.
		}
		recipients = append(recipients, recipient)
	}
	if len(recipients) == 0 {
		return nil, errors.New("it names no backup key")
	}
	return recipients, nil
}

// String returns what ParseRecipients reads. It is the same for the same set.
func (r Recipients) String() string {
	var lines []string
	for _, recipient := range r {
		lines = append(lines, recipient.String()+"\n")
	}
	slices.Sort(lines)
	return strings.Join(slices.Compact(lines), "")
}

// ID names the set, and is of no use for encrypting to it.
func (r Recipients) ID() string { return fmt.Sprintf("%.16x", sha256.Sum256([]byte(r.String()))) }

// Encrypt makes an age file of what write writes.
func (r Recipients) Encrypt(to io.Writer, write func(io.Writer) error) error {
	all := make([]age.Recipient, len(r))
	for i, recipient := range r {
		all[i] = recipient
	}
	plain, err := age.Encrypt(to, all...)
	if err != nil {
		return err
	}
	if err := write(plain); err != nil {
		return err
	}
	return plain.Close()
}

// The usual names of a key and of the recipients.
const (
	KeyFile        = "backup.key"
	RecipientsFile = "backup.pub"
)

// CreateKey saves a new key, and then lists it with some others in a file of recipients.
func CreateKey(keyPath, recipientsPath string, others Recipients) error {
	text, err := NewKey()
	if err != nil {
		return err
	}
	key, err := ParseKey(text)
	if err != nil {
		return err
	}
	if err := durable.CreateFile(keyPath, text, 0o600); err != nil {
		return err
	}
	return durable.WriteFile(recipientsPath, []byte(append(key.Recipients(), others...).String()), 0o600)
}
