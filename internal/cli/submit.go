package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/signing"
	"kestrelsound.coop/islandline/internal/office/survey"
	"kestrelsound.coop/islandline/order"
)

type submitCommand struct {
	File string `arg:"" help:"Submitting it twice does no harm."`
}

func (c submitCommand) Run(s *session) error {
	if err := s.ReadCharter(); err != nil {
		return err
	}
	document, err := readSigned(c.File)
	switch {
	case err != nil:
		return err
	case signing.IsBundle(document):
		return failure.Usagef("%s holds several drafts of a recovery", c.File).Hinting(`put it back in its folder, and "islandline recover" submits each in its turn`)
	case office.IsOrder(document):
		return s.submitOrder(document)
	case charter.IsAmendment(document):
		return s.submitAmendment(document)
	}
	return s.submitSlice(document)
}

func (s *session) submitOrder(document []byte) error {
	signed, err := office.DecodeOrder(document)
	if err != nil {
		return err
	} else if len(signed.Signers) == 0 {
		return failure.Usagef("nobody has signed that order").Hinting(`each signer runs "islandline sign"`)
	}
	region, err := s.Connect(signed.Region)
	if err != nil {
		return err
	}
	receipt, err := s.outbox.Deliver(region, signed, true) // Anyone who has the file may have submitted it.
	if needs := s.quorumFor(signed.Body); err != nil && len(signed.Signers) < needs {
		return failure.Of(err).Hinting(`it has %s and needs %d; each signer runs "islandline sign"`, describe.Count(uint64(len(signed.Signers)), "signature"), needs)
	} else if err != nil {
		return err
	}
	if receipt.Replayed {
		return s.report(receipt, "%s\nThis was done at %s, and has not been done again.", s.describe.Order(signed.Order), describe.When(receipt.Time))
	}
	return s.report(receipt, "%s\nDone.", s.describe.Order(signed.Order))
}

func (s *session) quorumFor(body order.Body) int {
	switch {
	case body.Kind() >= order.KindIssue:
		return s.Charter.Trustees.Quorum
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
	if _, err := s.Charter.Amend(document); err != nil && !errors.Is(err, charter.ErrAlreadyAmended) {
		return fmt.Errorf("the amendment has no force: %w", err)
	}
	first, err := s.keys.NearestRegion()
	if err != nil {
		return err
	}
	if s.Region == "" && amendment.Region != nil && s.Charter.Region(amendment.Region.ID) != nil {
		first = s.Charter.Region(amendment.Region.ID)
	}
	region, err := s.Connect(first.ID)
	if err != nil {
		return err
	}
	if err := region.PostNotice(s.Patience(), document); err != nil {
		return survey.AnotherWillDo(first, err)
	}
	if err := s.KeepAmendments(document); err != nil {
		return err
	}
	if amendment.Region != nil && amendment.Region.ID != first.ID {
		s.passOnStatement(amendment.Region.ID, region)
	}
	return s.report(fields{"amendment": amendment.Number, "region": first.Name},
		"%s has applied amendment %d, and its couriers will carry it on. %s now includes it.", first.Name, amendment.Number, s.Path("charter"))
}

// passOnStatement does what a link or a drive would: it brings an amended region's newest statement
// along with the amendment, since cargo under retired keys waits for it. If that region
// is out of reach, or we hold no officer's key, its couriers bring one later.
func (s *session) passOnStatement(amended charter.RegionID, to *client.Client) {
	officer := s.keys.AnyOfficer()
	from, err := s.Connect(amended)
	if err != nil || officer == nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.Ctx, 3*time.Second)
	defer cancel()
	notices, _ := from.As(officer).Notices(ctx)
	for _, notice := range notices {
		note, _ := certificate.ReopenNotice(notice)
		if statement, ok := note.(*certificate.Statement); ok && statement.Region == amended || charter.IsSwap(notice) {
			_ = to.PostNotice(ctx, notice)
		}
	}
}

func (s *session) submitSlice(document []byte) error {
	header, err := certificate.Peek(document)
	if errors.Is(err, certificate.ErrOlderFormat) || errors.Is(err, certificate.ErrNewerFormat) {
		return failure.Newf("%v", err)
	}
	if err != nil {
		return failure.Usagef("that is not an order, an amendment, a certificate or a refusal: %v", err)
	}
	destination := header.Checkpoint.Stream.Destination
	region, err := s.Connect(destination)
	if err != nil {
		return err
	}
	delivery, err := region.HandIn(s.Patience(), document)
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
	return s.report(result, "%s %s.", s.RegionName(destination), verdict)
}
