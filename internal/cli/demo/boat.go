package demo

import (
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
	for call, port := range ports {
		aboard, err := drive.Open(dir, d.Network.Charter)
		if err != nil {
			return "", err
		}
		harbour := port.Client().As(port.Operator)
		delivery, err := aboard.Unload(ctx, port.ID, harbour, nil)
		if err != nil {
			return "", fmt.Errorf("unloading at %s: %w", port.Name, err)
		}
		loaded, err := aboard.Load(ctx, port.ID, harbour, cargo.Wanted{}, nil)
		if err != nil {
			return "", fmt.Errorf("loading at %s: %w", port.Name, err)
		}
		if firstRound := call < len(d.Network.Regions); firstRound || delivery.Credited+delivery.Refused+delivery.Controls > 0 {
			log = append(log, logCall(port, delivery, loaded))
		}
	}
	return strings.Join(log, "\n"), nil
}

func logCall(port *localnet.Region, delivery cargo.Delivery, loaded drive.Loaded) string {
	var aboard uint64
	for _, span := range slices.Concat(loaded.Written, loaded.Found) {
		aboard += span.Records.Len()
	}
	return fmt.Sprintf("At %s: %d credited, %d refused, %d outcomes or requests, %d seen before; %d of its own now aboard.",
		port.Name, delivery.Credited, delivery.Refused, delivery.Controls, delivery.Duplicates, aboard)
}
