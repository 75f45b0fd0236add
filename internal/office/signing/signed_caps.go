package signing

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

// A restore forgets the caps that were set since its backup. If a quorum is a majority, some
// trustee who lifts the fence signed each of them. So signers keep the last cap that they
// signed for each pair of regions, and lift no fence until it is stated there, or has been signed again.

func (r *Reader) signedCapFile(region, source charter.RegionID) string {
	return r.Path("signed", fmt.Sprintf("cap-%.16s-%d-%d", r.Charter.Fingerprint(), region, source))
}

// noteCap must come before the signature leaves this process. It passes over other orders.
func (r *Reader) noteCap(signed *order.Signed) error {
	set, isCap := signed.Body.(order.SetCap)
	if !isCap || signed.Generation < r.Charter.Region(signed.Region).Generation {
		return nil // One for an earlier generation says nothing of the present cap.
	}
	unsigned, err := signed.Order.With()
	if err != nil {
		return err
	}
	if err := durable.MakeDir(durable.Local, r.Path("signed"), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(r.signedCapFile(signed.Region, set.Source), office.EncodeOrder(unsigned), 0o644)
}

// checkCapsSignedAgain fails if an order lifts a fence, and a cap that was signed here is from before the restore.
func (r *Reader) checkCapsSignedAgain(lift order.Order) error {
	reconcile, ok := lift.Body.(order.Reconcile)
	if !ok || reconcile.Fence == 0 {
		return nil
	}
	var caps []string
	for _, source := range r.Charter.Regions {
		path := r.signedCapFile(lift.Region, source.ID)
		document, err := durable.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		last, err := office.DecodeOrder(document)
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
			amount = r.Money(set.Cap)
		}
		caps = append(caps, fmt.Sprintf("%s from %s", amount, source.Name))
	}
	if len(caps) == 0 {
		return nil
	}
	return failure.Newf("the restore of %s may have forgotten caps that you signed: %s. Nothing was signed", r.RegionName(lift.Region), strings.Join(caps, ", ")).
		Hinting(`draft the reconciliation with a --cap for each, or approve them again first. If it leaves the caps that the trustees want, add --caps-checked`)
}
