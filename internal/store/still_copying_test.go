package store

import "testing"

func TestASnapshotLastsWhileItsPeerIsStillCopying(t *testing.T) {
	s, kept := new(Store), &transfer{name: hash{1}}
	s.transfers.replace(2, kept)
	s.ExpireTransfers()
	if _, err := s.ServeTransfer(nil, 2, StillCopying(), nil); kept.idle {
		t.Errorf("it is still due to expire: %v", err)
	}
}
