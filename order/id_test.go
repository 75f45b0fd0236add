package order_test

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/order"
)

func TestDateReadsOnlyUUIDsOfVersion7(t *testing.T) {
	for text, want := range map[string]uint32{
		"017f22e279b07cc398c4dc0c0c07398f": 1645557742, // the example in RFC 9562
		"017f22e279b04cc398c4dc0c0c07398f": 0,          // version 4
		"017f22e279b07cc3d8c4dc0c0c07398f": 0,          // another variant
		"f17f22e279b07cc398c4dc0c0c07398f": 0,          // thousands of years ahead
	} {
		if id, _ := order.ParseID(text); id.Date() != want {
			t.Errorf("%s has the date %d", text, id.Date())
		}
	}
}

func TestANewIDShowsTheSecondAndNoMore(t *testing.T) {
	id, _ := order.ParseID("ffffffffffffffffffffffffffffffff")
	if dated := id.Dated(time.UnixMilli(1645557742_999)); dated.String() != "017f22e279b07fffbfffffffffffffff" {
		t.Errorf("got %s", dated)
	}
	before := time.Now().Unix()
	if id := order.NewID(); int64(id.Date()) < before || id == order.NewID() {
		t.Errorf("got %s at %d", id, before)
	}
}
