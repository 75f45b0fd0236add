package home

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// Rotate adds fresh checkpoint and cargo secrets, and a TLS secret if asked,
// and puts them on the card. They are unused until an amendment names them.
func (h *Home) Rotate(tlsToo bool) error {
	rotated, err := h.editKeys(func(keys *charter.NodeKeys) {
		keys.Rotate()
		if !tlsToo {
			keys.TLS = keys.TLS[1:]
		}
	})
	if err != nil {
		return err
	}
	*h.Keys = *rotated
	return h.Save()
}

// DeleteRetiredSecrets deletes the checkpoint and TLS secrets that are older than
// those which a charter names, so that whoever later gets this disk cannot sign
// with them. Cargo secrets stay, since cargo sealed to one may still be at sea.
func (h *Home) DeleteRetiredSecrets(c *charter.Charter) error {
	region := c.RegionNamed(h.Config.Region)
	if region == nil || region.Node(h.Config.Node) == nil {
		return nil
	}
	named := region.Node(h.Config.Node)
	_, err := h.editKeys(func(keys *charter.NodeKeys) {
		keys.Checkpoint = downTo(keys.Checkpoint, named.CheckpointKey)
		keys.TLS = downTo(keys.TLS, named.TLSKey)
	})
	return err
}

// downTo cuts secrets, which are newest first, after that of a key.
func downTo(secrets []*charter.Secret, key charter.Key) []*charter.Secret {
	at := slices.IndexFunc(secrets, func(secret *charter.Secret) bool { return secret.Key() == key })
	if at < 0 {
		return secrets
	}
	return secrets[:at+1]
}

// editKeys changes the secrets on disk. An operator may rotate them just as the
// running node deletes old ones, so each reads them afresh, under a lock.
func (h *Home) editKeys(edit func(*charter.NodeKeys)) (*charter.NodeKeys, error) {
	lock, err := h.lockKeys()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	durable.RemovePartials(h.path(keysFile))
	keys := new(charter.NodeKeys)
	if err := readJSON(h.path(keysFile), keys); err != nil {
		return nil, err
	}
	before := marshal(keys)
	edit(keys)
	if after := marshal(keys); !slices.Equal(after, before) || durable.HasRecoveryCopy(h.path(keysFile)) {
		return keys, durable.WriteFile(h.path(keysFile), after, secret)
	}
	return keys, nil
}

func (h *Home) lockKeys() (lock io.Closer, err error) {
	for range 100 {
		if lock, err = vfs.Default.Lock(h.path(keysFile + ".lock")); err == nil {
			return lock, nil
		}
		time.Sleep(50 * time.Millisecond)
	}
	return nil, fmt.Errorf("locking the node's secrets: %w", err)
}
