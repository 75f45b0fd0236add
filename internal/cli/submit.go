package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

type submitCommand struct {
	File string `arg:"" help:"Submitting it twice does no harm."`
}

func (c submitCommand) Run(s *session) error {
	if err := s.readCharter(); err != nil {
		return err
	}
	document, err := readSigned(c.File)
	switch {
	case err != nil:
		return err
	case isBundle(document):
		return usagef("%s holds several drafts of a recovery", c.File).hinting(`put it back in its folder, and "islandline recover" submits each in its turn`)
	case isOrder(document):
		return s.submitOrder(document)
	case charter.IsAmendment(document):
		return s.submitAmendment(document)
	}
	return s.submitSlice(document)
}

func (s *session) submitOrder(document []byte) error {
	signed, err := decodeOrder(document)
	if err != nil {
		return err
	} else if len(signed.Signers) == 0 {
		return usagef("nobody has signed that order").hinting(`each signer runs "islandline sign"`)
	}
	region, err := s.connect(signed.Region)
	if err != nil {
		return err
	}
	receipt, err := s.deliver(region, signed, true) // Anyone who has the file may have submitted it.
	if needs := s.quorumFor(signed.Body); err != nil && len(signed.Signers) < needs {
		return failureOf(err).hinting(`it has %s and needs %d; each signer runs "islandline sign"`, count(uint64(len(signed.Signers)), "signature"), needs)
	} else if err != nil {
		return err
	}
	if receipt.Replayed {
		return s.report(receipt, "%s\nThis was done at %s, and has not been done again.", s.describe(signed.Order), when(receipt.Time))
	}
	return s.report(receipt, "%s\nDone.", s.describe(signed.Order))
}

func (s *session) quorumFor(body order.Body) int {
	switch {
	case body.Kind() >= order.KindIssue:
		return s.charter.Trustees.Quorum
	case order.NeedsSeveralRegistrars(body):
		return order.RecoveryQuorum
	}
	return 1
}

// submitAmendment tells one region, whose couriers tell the rest.
func (s *session) submitAmendment(document []byte) error {
	amendment, err := charter.ReadAmendment(document)
	if err != nil {
		return err
	}
	if _, err := s.charter.Amend(document); err != nil && !errors.Is(err, charter.ErrAlreadyAmended) {
		return fmt.Errorf("the amendment has no force: %w", err)
	}
	first, err := s.nearestRegion()
	if err != nil {
		return err
	}
	if s.Region == "" && amendment.Region != nil && s.charter.Region(amendment.Region.ID) != nil {
		first = s.charter.Region(amendment.Region.ID)
	}
	region, err := s.connect(first.ID)
	if err != nil {
		return err
	}
	if err := region.PostNotice(s.patience(), document); err != nil {
		return anotherWillDo(first, err)
	}
	if err := s.keepAmendments(document); err != nil {
		return err
	}
	if amendment.Region != nil && amendment.Region.ID != first.ID {
		s.passOnStatement(amendment.Region.ID, region)
	}
	return s.report(fields{"amendment": amendment.Number, "region": first.Name},
		"%s has applied amendment %d, and its couriers will carry it on. %s now includes it.", first.Name, amendment.Number, s.path("charter"))
}

// passOnStatement does what a link or a drive would: it brings an amended region's newest statement
// along with the amendment, since cargo under retired keys waits for it. If that region
// is out of reach, or we hold no officer's key, its couriers bring one later.
func (s *session) passOnStatement(amended charter.RegionID, to *client.Client) {
	officer := s.anyOfficer()
	from, err := s.connect(amended)
	if err != nil || officer == nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, 3*time.Second)
	defer cancel()
	notices, _ := from.As(officer).Notices(ctx)
	for _, notice := range notices {
		note, _ := certificate.ReopenNotice(notice)
		if statement, ok := note.(*certificate.Statement); ok && statement.Region == amended {
			_ = to.PostNotice(ctx, notice)
		}
	}
}

func (s *session) submitSlice(document []byte) error {
	header, err := certificate.Peek(document)
	if errors.Is(err, certificate.ErrOlderFormat) || errors.Is(err, certificate.ErrNewerFormat) {
		return failf("%v", err)
	}
	if err != nil {
		return usagef("that is not an order, an amendment, a certificate or a refusal: %v", err)
	}
	destination := header.Checkpoint.Stream.Destination
	region, err := s.connect(destination)
	if err != nil {
		return err
	}
	delivery, err := region.HandIn(s.patience(), document)
	if err != nil {
		return err
	}
	return s.reportHandedIn(destination, delivery)
}

func (s *session) reportHandedIn(destination charter.RegionID, delivery client.Delivery) error {
	verdict := "has taken it in"
	switch {
	case delivery.Imported > 0:
		verdict = "has credited it"
	case delivery.Refused > 0:
		verdict = "has refused it, so it will be refunded"
	case delivery.Held > 0:
		verdict = "holds it until there is room under the cap on inflow"
	case delivery.Repeated:
		verdict = "already had it, perhaps from an attempt of this command that got no answer. This does not show that it was credited"
	case delivery.Duplicates > 0:
		verdict = "already had it. This does not show that it was credited"
	}
	result := struct {
		client.Delivery
		Repeated bool `json:"repeated,omitempty"`
	}{delivery, delivery.Repeated}
	return s.report(result, "%s %s.", s.regionName(destination), verdict)
}
