package client

import (
	"context"
	"fmt"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A SettingVersion says how a daily limit, a standing allowance or a freeze stands.
type SettingVersion struct {
	Seen order.Seen `json:"seen,omitzero" doc:"For an order to name, which is then refused as superseded if another has come first. Absent below level 4"`
}

// Seen returns what an order should have as its [order.Order.Seen], so that it cannot undo a later one.
// That is zero for a kind of order that names nothing, and below level 4. It needs the key that will sign.
//
// Call it once, and send those same bytes on every attempt. An order that was filled in
// afresh would undo whatever had been ordered in between.
func (c *Client) Seen(ctx context.Context, o order.Order) (order.Seen, error) {
	if !o.MayName() {
		return order.Seen{}, nil
	}
	setting, _ := o.Setting()
	path := fmt.Sprintf("/v1/seen/%s/%s", c.address(setting.Account), setting.Kind)
	if setting.Region != 0 {
		path += fmt.Sprintf("?region=%d", setting.Region)
	}
	version, err := fetchJSON[SettingVersion](ctx, c, get(path))
	if CodeOf(err) == CodeNotFound { // A node that lacks the route keeps its region below level 4.
		return order.Seen{}, nil
	}
	return version.Seen, err
}

// firstSeen keeps what [Client.Send] named under each id until that is decided, so that a retry names the same.
type firstSeen struct{ byOrder sync.Map }

// name fills in an order's Seen. A key that may not ask cannot give the order either, but may still be owed its receipt.
func (f *firstSeen) name(ctx context.Context, c *Client, o *order.Order, signers []*charter.Secret) error {
	if !o.MayName() || len(signers) == 0 {
		return nil
	}
	seen, found := f.byOrder.Load(o.Digest())
	if !found {
		present, err := c.As(signers[0]).Seen(ctx, *o)
		if Declined(err) {
			return nil
		} else if err != nil {
			return err
		}
		seen, _ = f.byOrder.LoadOrStore(o.Digest(), present)
	}
	o.Seen = seen.(order.Seen)
	return nil
}

func (f *firstSeen) forget(o *order.Order) {
	if o.MayName() {
		f.byOrder.Delete(o.Digest())
	}
}
