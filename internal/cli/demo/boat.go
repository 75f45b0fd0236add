package demo

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/internal/courier/drive"
	"kestrelsound.coop/islandline/internal/localnet"
)

// sail carries the drive in the demo's "boat" directory from port to port. With
// none named, it goes round until every outcome has got home.
func (d *Demo) sail(ctx context.Context, ports []*localnet.Region) (string, error) {
	d.sailing.Lock()
	defer d.sailing.Unlock()
	if regions := d.Network.Regions; len(ports) == 0 {
		ports = slices.Concat(regions, regions, regions[:len(regions)-1])
	}
	dir := filepath.Join(d.Network.Dir, "boat")
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	var log []string
	for i, port := range ports {
		delivery, err := d.call(ctx, dir, port, i < len(ports)-1)
		if err != nil {
			return "", fmt.Errorf("at %s: %w", port.Name, err)
		}
		if delivery.Credited+delivery.Refused+delivery.Controls+delivery.Duplicates > 0 {
			log = append(log, fmt.Sprintf("At %s: %d credited, %d refused, %d seen before; outcomes and requests: %d.",
				port.Name, delivery.Credited, delivery.Refused, delivery.Duplicates, delivery.Controls))
		}
	}
	return cmp.Or(strings.Join(log, "\n"), "The boat had nothing to deliver."), nil
}

// call does what a harbour office does with "courier unload" and "courier load".
func (d *Demo) call(ctx context.Context, dir string, port *localnet.Region, sailsOn bool) (cargo.Delivery, error) {
	aboard, err := drive.Open(dir, d.Network.Charter)
	if err != nil {
		return cargo.Delivery{}, err
	}
	harbour := port.Client().As(port.Operator)
	delivery, err := aboard.Unload(ctx, port.ID, harbour, nil)
	if err == nil {
		_, _ = aboard.UnloadHealth(ctx, port.ID, harbour) // The cargo does not depend on it.
	}
	if err == nil && sailsOn {
		_, _ = aboard.LoadHealth(ctx, port.ID, harbour)
		_, err = aboard.Load(ctx, port.ID, harbour, cargo.Wanted{}, nil)
	}
	return delivery, err
}
