package order_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/order"
)

func TestEveryKindOfOrderSaysWhatItTakesAway(t *testing.T) {
	var protecting []string
	for number := range math.MaxUint8 + 1 {
		kind := order.Kind(number)
		if strings.HasPrefix(kind.String(), "kind_") {
			continue
		}
		ofKind := slices.DeleteFunc(slices.Clone(bodies), func(body order.Body) bool { return body.Kind() != kind })
		if len(ofKind) == 0 {
			t.Errorf("bodies has no example of %s", kind)
		}
		if slices.ContainsFunc(ofKind, order.Protects) { // It panics at a kind that has no row.
			protecting = append(protecting, kind.String())
		}
	}
	want := strings.Fields(`revoke_key send_home standing end_standing set_limit confine_key give_mandate end_mandate
		recover freeze close withdraw set_budget grant_limit suspend set_cap reconcile`)
	if !slices.Equal(protecting, want) {
		t.Errorf("these wait for the follower:\n%v\nand should be:\n%v", protecting, want)
	}
}

func TestOnlyWhatCanGiveNothingAndMovesNoMoneyIsSignedAfresh(t *testing.T) {
	for _, c := range []struct {
		body order.Body
		want bool
	}{
		{order.SendHome{Region: 2}, true},
		{order.SendHome{Region: 1}, false},
		{order.ConfineKey{}, true},
		{order.Freeze{Frozen: true}, true},
		{order.Freeze{}, false},
		{order.SetLimit{Daily: 1}, false},
		{order.Reconcile{Stops: []order.Stop{{}}}, false},
	} {
		if o := (order.Order{Region: 1, Body: c.body}); o.MayBeSignedAfresh() != c.want {
			t.Errorf("%s %+v in region 1: want %v", c.body.Kind(), c.body, c.want)
		}
	}
}
