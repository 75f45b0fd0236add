package web_test

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/order"
)

func TestAPageDatesItsIDsAsTheGoClientDoes(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	before := time.Now().Unix()
	id := must(order.ParseID(ada.await(`return (await import("/lib/orders.js")).newID()`)))(t)
	date := int64(id.Date())
	if date < before || date > time.Now().Unix() || id != id.Dated(time.Unix(date, 0)) {
		t.Errorf("at %d a page made the id %s", before, id)
	}
}
