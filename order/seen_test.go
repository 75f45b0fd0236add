package order_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestOnlyAnOrderAboutASettingNamesWhatItHasSeen(t *testing.T) {
	for body, may := range map[order.Body]bool{
		order.SetLimit{}: true, order.GrantLimit{}: true, order.Standing{Cap: 1, Low: 1, High: 1}: true, order.EndStanding{}: true, order.Freeze{Frozen: true}: true,
		order.Freeze{}: false, order.RevokeKey{}: false, order.AddKey{}: false, order.SendHome{}: false, order.Pay{Amount: 1}: false,
	} {
		o := order.Order{Region: 1, Seen: order.NeverSet, Body: body, Generation: 2}
		parsed, err := order.ParseContent(o.Content())
		if may && (err != nil || parsed != o) || !may && !errors.Is(err, order.ErrMalformed) {
			t.Errorf("%+v is read as %+v, %v", o, parsed, err)
		}
	}
}

func TestAProposalNeedsLevel4IfItsDraftNamesWhatItHasSeen(t *testing.T) {
	for seen, want := range map[order.Seen]charter.Level{{}: charter.Level2, order.NeverSet: charter.Level4} {
		draft, err := order.Order{Seen: seen, Body: order.Standing{Cap: 1, Low: 1, High: 1}}.Sign(charter.NewSecret())
		if err != nil {
			t.Fatal(err)
		}
		if got := (order.Propose{Orders: draft.Bytes()}).Level(); got != want {
			t.Errorf("having seen %x it needs level %d", seen, got)
		}
	}
}
