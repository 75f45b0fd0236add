package ussd

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/rogpeppe/go-internal/lockedfile"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/durable"
)

// A phone is all that is kept for one number, in a file of its own.
type phone struct {
	Secret   *charter.Secret `json:"secret"`
	Account  string          `json:"account,omitempty"`
	PIN      pin             `json:"pin,omitzero"`
	Sessions []*session      `json:"sessions,omitempty"` // oldest first
	Offer    *offer          `json:"offer,omitempty"`
	Last     *payment        `json:"last,omitempty"`

	path   string
	unlock func()
}

var (
	errNumber     = errors.New("a phone's number is + and then its country's code, such as +254711000222")
	international = regexp.MustCompile(`^\+[1-9]\d{6,14}$`)
	punctuation   = strings.NewReplacer(" ", "", "-", "")
)

func (g *Gateway) pathOf(number string) (string, error) {
	number = punctuation.Replace(number)
	if !international.MatchString(number) {
		return "", errNumber
	}
	return filepath.Join(g.Dir, "phones", number), nil
}

// open locks and reads a phone's file. It leaves nothing on the disk for a number that has none.
func (g *Gateway) open(number string) (p *phone, err error) {
	p = &phone{}
	if p.path, err = g.pathOf(number); err != nil {
		return nil, err
	}
	if !durable.Exists(p.path) {
		return nil, fmt.Errorf("the gateway has no key for %s: %w", number, fs.ErrNotExist)
	}
	if p.unlock, err = lockedfile.MutexAt(p.path + ".lock").Lock(); err != nil {
		return nil, err
	}
	text, err := durable.ReadFile(p.path)
	if err == nil && (json.Unmarshal(text, p) != nil || p.Secret == nil) {
		err = fmt.Errorf("%s is damaged", p.path)
	}
	if err != nil {
		p.unlock()
		return nil, err
	}
	return p, nil
}

func (p *phone) write(how func(string, []byte, fs.FileMode) error) error {
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return how(p.path, text, 0o600)
}

func (p *phone) save() error { return p.write(durable.WriteFile) }

// A digest stands in for what a caller has typed, which includes a PIN. It need not
// be slow to compute: whoever can read one has the key beside it.
type digest string

func (p *phone) digestOf(words ...string) digest {
	mac := hmac.New(sha256.New, p.Secret.Private().Seed())
	fmt.Fprintf(mac, "%q", words)
	return digest(hex.EncodeToString(mac.Sum(nil)[:16]))
}
