package cli

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/order"
)

// Unsend is the scripts' "unsend [unnamed]". It gives each saved order a new id, and so makes
// it one that never arrived. With "unnamed", it is saved as a program of level 3 saves it.
func Unsend(ts *testscript.TestScript, _ bool, args []string) {
	s := newSession(&office.Office{Options: office.Options{Dir: ts.Getenv("ISLANDLINE_DIR")}}, nil)
	ts.Check(s.ReadCharter())
	keys, err := s.keys.Candidates()
	ts.Check(err)
	for _, saved := range s.outbox.Read().Abandoned {
		signer := keys[slices.IndexFunc(keys, func(key keyring.Key) bool { return key.Public() == saved.Signers[0].Key })]
		lost, encode := saved.Order, s.outbox.EncodeSaved
		if lost.ID = order.NewID(); slices.Contains(args, "unnamed") {
			lost.Seen, encode = order.Seen{}, office.EncodeOrder
		}
		signed, err := lost.Sign(signer.Secret)
		ts.Check(err)
		ts.Check(os.Remove(s.outbox.SavedPath(saved)))
		ts.Check(os.WriteFile(s.outbox.SavedPath(signed), encode(signed), 0o600))
	}
}

func TestEveryKindOfOrderIsDescribedInWords(t *testing.T) {
	s := newSession(&office.Office{Charter: chartertest.New("outbox", 1).Charter}, nil)
	for _, body := range []order.Body{
		order.Cancel{}, order.AddKey{}, order.RevokeKey{}, order.SendHome{}, order.EndStanding{}, order.SetLimit{}, order.Propose{}, order.ConfineKey{},
		order.Open{Members: []order.Member{{}}}, order.Invite{}, order.Enrol{}, order.Freeze{}, order.Close{}, order.Withdraw{}, order.GrantLimit{},
		order.FileCards{Cards: []order.Card{{}}}, order.Note{}, order.Letters{Letters: []order.Letter{{}}}, order.ClaimAccount{},
		order.Suspend{}, order.Reinstate{},
	} {
		if said := s.describe.Order(order.Order{Region: 1, Body: body}); strings.Contains(said, "of kind") || strings.ContainsAny(said, "{}") {
			t.Errorf("%s is described as %q", body.Kind(), said)
		}
	}
}
