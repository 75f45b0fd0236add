package ussd

import (
	"bytes"
	"context"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/internal/sys/osfile"
)

// A phone is all that is kept for one number, in a file of its own.
type phone struct {
	Secret   *charter.Secret `json:"secret"`
	Account  string          `json:"account,omitempty"`
	PIN      pin             `json:"pin,omitzero"`
	Sessions []*session      `json:"sessions,omitempty"` // oldest first
	Offer    *offer          `json:"offer,omitempty"`
	Last     *payment        `json:"last,omitempty"`
	// Language is the tag of the one that the member chose.
	Language string `json:"language,omitempty"`

	path   string
	sealer cipher.AEAD
	lock   *os.File
}

var (
	errNumber     = errors.New("a phone's number is + and then its country's code, such as +254711000222")
	international = regexp.MustCompile(`^\+[1-9]\d{6,14}$`)
	punctuation   = strings.NewReplacer(" ", "", "-", "")
)

const phonesDir = "phones"

// phoneAt returns a phone that has yet to be read or written.
func (g *Gateway) phoneAt(number string) (*phone, error) {
	number = punctuation.Replace(number)
	if !international.MatchString(number) {
		return nil, errNumber
	}
	sealer, err := g.cipherOf(number)
	return &phone{path: g.pathOf(number), sealer: sealer}, err
}

// pathOf spreads phones over a thousand folders, since each durable read or write lists its file's folder.
// A file of 0.3 stays where it is.
func (g *Gateway) pathOf(number string) string {
	if flat := filepath.Join(g.Dir, phonesDir, number); durable.Exists(flat) {
		return flat
	}
	return filepath.Join(g.Dir, phonesDir, number[len(number)-3:], number)
}

// open locks and reads a phone's file. It leaves nothing on the disk for a number that has none.
func (g *Gateway) open(ctx context.Context, number string) (*phone, error) {
	p, err := g.phoneAt(number)
	if err != nil {
		return nil, err
	}
	if !durable.Exists(p.path) {
		return nil, fmt.Errorf("the gateway has no key for %s: %w", number, fs.ErrNotExist)
	}
	if p.lock, err = osfile.OpenToLock(p.path+".lock", os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	if err = osfile.AwaitLock(ctx, p.lock); err == nil {
		err = p.read()
	}
	if err != nil {
		p.unlock()
		return nil, fmt.Errorf("%s: %w", p.path, err)
	}
	return p, nil
}

// peek is for whoever goes on to wait for a region, and must hold up no callback meanwhile.
func (g *Gateway) peek(ctx context.Context, number string) (*phone, error) {
	p, err := g.open(ctx, number)
	if err == nil {
		p.unlock()
	}
	return p, err
}

func (p *phone) unlock() { p.lock.Close() }

// read encrypts a file that it finds in the clear.
func (p *phone) read() error {
	stored, err := durable.ReadFile(p.path)
	if err != nil {
		return err
	}
	text, isSealed := bytes.CutPrefix(stored, []byte(sealedMark))
	if isSealed {
		text, err = p.sealer.Open(nil, nil, text, nil)
	}
	if err != nil || json.Unmarshal(text, p) != nil || p.Secret == nil {
		return errors.New("it is damaged, or was encrypted under another master key")
	} else if !isSealed {
		return p.save()
	}
	return nil
}

func (p *phone) write(how func(string, []byte, fs.FileMode) error) error {
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return how(p.path, p.sealer.Seal([]byte(sealedMark), nil, text, nil), 0o600)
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
