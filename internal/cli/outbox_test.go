package cli

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func savedPayment(t *testing.T) (*session, savedOrder) {
	t.Helper()
	s := &session{options: options{Dir: t.TempDir()}}
	signed, _ := order.Order{Region: 1, Account: 1, ID: order.NewID(), Body: order.Pay{Amount: 1}}.Sign(charter.NewSecret())
	saved, err := s.save(signed)
	if err != nil {
		t.Fatal(err)
	}
	return s, saved
}

// Two commands send one order under --id. The second has opened its file, and waits
// for the lock, when the first is told "busy" and removes it.
func TestTheLockOfARemovedOrderIsNotTakenForASavedOne(t *testing.T) {
	s, first := savedPayment(t)
	second, err := os.Open(first.Name())
	if err != nil {
		t.Fatal(err)
	}
	defer second.Close()
	first.discard()
	if _, err := lockAndRead(second, syscall.LOCK_EX); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("with the file gone: %v", err)
	}
	third, err := s.save(first.order)
	if err != nil {
		t.Fatal(err)
	}
	defer third.Close()
	if _, err := lockAndRead(second, syscall.LOCK_EX); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("with another file under its name: %v", err)
	}
}

func TestAnOrderIsAbandonedOnlyOnceItsCommandHasLetGo(t *testing.T) {
	s, saved := savedPayment(t)
	if box := s.readOutbox(); box.sending != 1 || len(box.abandoned) != 0 {
		t.Errorf("while it is being sent: %+v", box)
	}
	saved.Close()
	if box := s.readOutbox(); box.sending != 0 || len(box.abandoned) != 1 {
		t.Errorf("afterwards: %+v", box)
	}
}
