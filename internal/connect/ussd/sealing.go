package ussd

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/internal/sys/durable"
)

// sealedMark begins a phone's file, and the rest is its JSON under AES-256-GCM. Earlier releases wrote the JSON alone.
const sealedMark = "islandline phone v1\n"

// cipherOf derives a key for each number, so that no file opens under another's name.
func (g *Gateway) cipherOf(number string) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, g.Master.Private().Seed(), nil, sealedMark+number, 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

func (g *Gateway) numbers() (numbers []string, err error) {
	err = fs.WalkDir(os.DirFS(filepath.Join(g.Dir, phonesDir)), ".", func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && international.MatchString(entry.Name()) {
			numbers = append(numbers, entry.Name())
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return numbers, err
}

func (g *Gateway) isSealed(number string) bool {
	text, _ := durable.ReadFile(g.pathOf(number))
	return bytes.HasPrefix(text, []byte(sealedMark))
}

// MasterFile holds the gateway's master key.
func (g *Gateway) MasterFile() string { return filepath.Join(g.Dir, "master.key") }

// CheckMasterFile fails if that is missing, and a new one would not do.
func (g *Gateway) CheckMasterFile() error {
	numbers, err := g.numbers()
	if slices.ContainsFunc(numbers, g.isSealed) && !durable.Exists(g.MasterFile()) {
		return fmt.Errorf("%s is missing, and the phones' files open only with it; put it back from a backup", g.MasterFile())
	}
	return err
}

// SealAll encrypts the files that an earlier release left in the clear. One that fails is logged, and holds up no other.
func (g *Gateway) SealAll(ctx context.Context) error {
	numbers, err := g.numbers()
	for _, number := range slices.DeleteFunc(numbers, g.isSealed) {
		if _, err := g.peek(ctx, number); err != nil && !errors.Is(err, fs.ErrNotExist) {
			g.Log.Error("a phone's file was not encrypted", "error", err)
		}
	}
	return err
}
