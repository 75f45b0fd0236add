package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

// A restore forgets the caps that were set since its backup. If a quorum is a majority, some
// trustee who lifts the fence signed each of them. So signers keep the last cap that they
// signed for each pair of regions, and lift no fence until it is stated there, or has been signed again.

func (s *session) signedCapFile(region, source charter.RegionID) string {
	return s.path("signed", fmt.Sprintf("cap-%.16s-%d-%d", s.charter.Fingerprint(), region, source))
}

// noteCap must come before the signature leaves this process. It passes over other orders.
func (s *session) noteCap(signed *order.Signed) error {
	set, isCap := signed.Body.(order.SetCap)
	if !isCap || signed.Generation < s.charter.Region(signed.Region).Generation {
		return nil // One for an earlier generation says nothing of the present cap.
	}
	unsigned, err := signed.Order.With()
	if err != nil {
		return err
	}
	if err := durable.MakeDir(durable.Local, s.path("signed"), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(s.signedCapFile(signed.Region, set.Source), encodeOrder(unsigned), 0o644)
}

// checkCapsSignedAgain fails if an order lifts a fence, and a cap that was signed here is from before the restore.
func (s *session) checkCapsSignedAgain(lift order.Order) error {
	reconcile, ok := lift.Body.(order.Reconcile)
	if !ok || reconcile.Fence == 0 {
		return nil
	}
	var caps []string
	for _, source := range s.charter.Regions {
		path := s.signedCapFile(lift.Region, source.ID)
		document, err := durable.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		last, err := decodeOrder(document)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		set, _ := last.Body.(order.SetCap)
		if last.Generation >= lift.Generation || reconcile.StatesCaps && reconcile.CapOn(source.ID) == set.Cap {
			continue
		}
		// An order to lift a cap counts too: it may never have been carried out.
		amount := "no cap"
		if set.Cap != 0 {
			amount = s.money(set.Cap)
		}
		caps = append(caps, fmt.Sprintf("%s from %s", amount, source.Name))
	}
	if len(caps) == 0 {
		return nil
	}
	return failf("the restore of %s may have forgotten caps that you signed: %s. Nothing was signed", s.regionName(lift.Region), strings.Join(caps, ", ")).
		hinting(`draft the reconciliation with a --cap for each, or approve them again first. If it leaves the caps that the trustees want, add --caps-checked`)
}
