package demo

import (
	"context"
	"errors"

	"kestrelsound.coop/islandline/internal/localnet"
)

func (d *Demo) sail(context.Context, []*localnet.Region) (string, error) {
	d.sailing.Lock()
	defer d.sailing.Unlock()
	return "", errors.ErrUnsupported
}
