package cli

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/order"
)

// The outbox is a directory of signed orders whose answer is not known. Each is
// saved before it is sent, and locked by the command that is sending it.

const orderLabel = "ISLANDLINE ORDER"

func encodeOrder(signed *order.Signed) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: orderLabel, Bytes: signed.Bytes()})
}

func isOrder(text []byte) bool { return bytes.HasPrefix(text, []byte("-----BEGIN "+orderLabel)) }

func decodeOrder(text []byte) (*order.Signed, error) {
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%w: the order's file is damaged", order.ErrMalformed)
	}
	return order.Parse(block.Bytes)
}

func readOrder(path string) (*order.Signed, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return decodeOrder(text)
}

// A savedOrder is an order's file in the outbox, locked until it is closed.
type savedOrder struct {
	*os.File
	order   *order.Signed // to send
	earlier bool          // It was there already, so an earlier attempt is in doubt.
}

func (s *session) save(signed *order.Signed) (saved savedOrder, err error) {
	dir := s.path("orders")
	name := fmt.Sprintf("%d-%d-%s.order", signed.Region, signed.Account, signed.ID)
	if err = os.MkdirAll(dir, 0o700); err == nil {
		saved.File, err = os.OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE, 0o600)
	}
	if err != nil {
		return saved, failf("the order could not be saved, so it was not sent: %v", err)
	}
	// Locked before it is written, it is never mistaken for an abandoned order.
	syscall.Flock(int(saved.Fd()), syscall.LOCK_EX)
	saved.order = signed
	held, err := readOrder(saved.Name())
	switch saved.earlier = err == nil; {
	case !saved.earlier:
		_, err = saved.Write(encodeOrder(signed))
		if err = errors.Join(err, saved.Sync(), home.SyncDir(dir)); err != nil {
			os.Remove(saved.Name())
			err = failf("the order could not be saved, so it was not sent: %v", err)
		}
	case !held.Same(signed):
		conflict := failf("the id %s belongs to another order, which has no answer yet. Nothing was sent.", signed.ID)
		conflict.Answer, conflict.Code, conflict.exit = client.Refused, client.CodeIDConflict, exitRefused
		err = conflict.hinting(`"islandline resend" learns that order's answer`)
	case held.Generation != signed.Generation:
		saved.order = held // Signed afresh, it would pass for one that no restore can have forgotten.
	}
	if err != nil {
		saved.Close()
	}
	return saved, err
}

// abandoned returns the saved orders that no command is sending.
func (s *session) abandoned() (orders []*order.Signed) {
	paths, _ := filepath.Glob(s.path("orders", "*.order"))
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			continue // It has just been answered.
		}
		if syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) != syscall.EWOULDBLOCK {
			if signed, err := readOrder(path); err == nil {
				orders = append(orders, signed)
			}
		}
		file.Close()
	}
	return orders
}

// abandonedTwin returns an abandoned order that differs only in its id: the
// mark of someone about to pay twice by running a command again.
func (s *session) abandonedTwin(signed *order.Signed) *order.Signed {
	for _, earlier := range s.abandoned() {
		twin := earlier.Order
		twin.ID, twin.Generation = signed.ID, signed.Generation
		if bytes.Equal(twin.Content(), signed.Content()) {
			return earlier
		}
	}
	return nil
}
