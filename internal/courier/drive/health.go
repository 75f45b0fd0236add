package drive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/alarm/health"
)

// healthForm names the letter that has all the reports which one region held.
const healthForm = "health-from-%03d"

// healthPatience is twice what a node gives a request. No boat waits longer for a region that does not answer.
const healthPatience = 10 * time.Second

// A Reporter is a region as far as health goes. A client.Client that acts with an officer's key is one.
type Reporter interface {
	LoadHealth(ctx context.Context) ([]byte, error)
	UnloadHealth(ctx context.Context, sealed []byte) (client.HealthDelivery, error)
}

// LoadHealth replaces the reports that a region left on the drive. It needs no quorum there, and writes nothing below level 4.
func (d *Drive) LoadHealth(ctx context.Context, region charter.RegionID, from Reporter) (loaded bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, healthPatience)
	defer cancel()
	sealed, err := from.LoadHealth(ctx)
	if client.CodeOf(err) == client.CodeNotFound { // The node's program is older.
		return false, nil
	} else if err != nil || len(sealed) == 0 {
		return false, err
	}
	err = d.PutLetter(fmt.Sprintf(healthForm, region), func(to io.Writer) error {
		_, err := to.Write(sealed)
		return err
	})
	return err == nil, explain(err)
}

// UnloadHealth hands a region the reports that the others have left. Call it after the cargo, whose amendments
// may name their keys. A letter that is damaged keeps no other out.
func (d *Drive) UnloadHealth(ctx context.Context, region charter.RegionID, to Reporter) (total client.HealthDelivery, failures error) {
	notices, _ := d.Notices()
	for _, source := range d.amended(notices).Regions {
		if source.ID == region {
			continue
		}
		delivery, err := d.unloadHealthOf(ctx, source.ID, to)
		total.Fresh, total.Unbelieved = total.Fresh+delivery.Fresh, total.Unbelieved+delivery.Unbelieved
		if errors.Is(err, client.ErrBusy) || errors.Is(err, client.ErrUnknown) {
			return total, errors.Join(failures, err)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, fmt.Errorf("from %s: %w", source.Name, err))
		}
	}
	return total, failures
}

func (d *Drive) unloadHealthOf(ctx context.Context, source charter.RegionID, to Reporter) (client.HealthDelivery, error) {
	letter, err := d.OpenLetter(fmt.Sprintf(healthForm, source))
	if err != nil {
		return client.HealthDelivery{}, err
	}
	defer letter.Close()
	sealed, err := io.ReadAll(io.LimitReader(letter, health.MaxSealedBytes))
	if err != nil {
		return client.HealthDelivery{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, healthPatience)
	defer cancel()
	return to.UnloadHealth(ctx, sealed)
}
