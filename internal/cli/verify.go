package cli

import (
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/signing"
)

const genuine = "Genuine: three nodes of %s signed it."

type verifyCommand struct {
	Files []string `arg:"" name:"file" help:"Certificates, refusals, orders, amendments, statements, or a RELEASE with its files beside it. Slices of one stream, or statements of one region, are also compared."`
}

func (c verifyCommand) Run(s *session) error {
	if err := s.ReadCharter(); err != nil {
		return err
	}
	var documents [][]byte
	var void error // Slices under void keys are still compared, as evidence of the theft.
	for _, file := range c.Files {
		document, err := readSigned(file)
		if err != nil {
			return err
		}
		if charter.IsRelease(document) {
			err = s.verifyRelease(file, document)
		} else {
			err = s.verify(document)
		}
		if errors.Is(err, certificate.ErrVoidKeys) && statementIn(document) == nil {
			void = fmt.Errorf("%s proves nothing now: %w", file, err)
		} else if err != nil {
			return fmt.Errorf("%s does not verify: %w", file, err)
		}
		documents = append(documents, document)
	}
	for i, later := range documents {
		for _, earlier := range documents[:i] {
			if err := s.compare(earlier, later); err != nil {
				return err
			}
		}
	}
	return void
}

// compare looks for a fork in two documents that have been verified.
func (s *session) compare(first, second []byte) error {
	if a, b := statementIn(first), statementIn(second); a != nil && b != nil && a.ForksFrom(b) {
		region := s.RegionName(a.Region)
		s.report(fields{"fork": true, "source": region},
			"FORK: %s has signed two statements, %d and %d, that cannot be of one history.", region, a.Number, b.Number)
		return failure.Finding
	}
	stream, size, err := certificate.Fork{Held: first, Offered: second}.Verify(s.Charter)
	if err != nil {
		return nil // They agree, or cannot be compared.
	}
	source, destination := s.RegionName(stream.Source), s.RegionName(stream.Destination)
	s.report(fields{"fork": true, "source": source, "destination": destination, "size": size},
		"FORK: %s has signed two different histories of its first %s to %s.", source, describe.Count(size, "record"), destination)
	return failure.Finding
}

func statementIn(document []byte) *certificate.Statement {
	if line, err := certificate.ReopenLine(document); err == nil {
		return line
	}
	note, _ := certificate.ReopenNotice(document)
	statement, _ := note.(*certificate.Statement)
	return statement
}

func (s *session) verify(document []byte) error {
	switch {
	case office.IsOrder(document):
		return s.verifyOrder(document)
	case charter.IsAmendment(document):
		return s.verifyAmendment(document)
	}
	if certificate.IsNotice(document) || certificate.IsLine(document) {
		return s.verifyStatement(document)
	}
	return s.verifySlice(document)
}

func (s *session) verifyStatement(document []byte) error {
	_, err := certificate.OpenNotice(s.Charter, document)
	if certificate.IsLine(document) {
		_, err = certificate.OpenLine(s.Charter, document)
	}
	if err != nil {
		return err
	}
	statement := statementIn(document)
	return s.report(fields{"notice": string(statement.Text())}, genuine+"\nStatement %d, of %s: its accounts held %s.",
		s.RegionName(statement.Region), statement.Number, describe.When(statement.Made), s.Money(statement.Balances))
}

func (s *session) verifyOrder(document []byte) error {
	signed, err := office.DecodeOrder(document)
	if err != nil {
		return err
	}
	if err := signed.CheckFor(s.Charter.Network, signed.Region); err != nil {
		return err
	}
	if err := signed.Verify(); err != nil {
		return err
	}
	meaning := s.describe.Order(signed.Order)
	return s.report(fields{"meaning": meaning, "signers": signed.Keys()}, "%s\nIt is signed by %v.", meaning, signed.Keys())
}

// verifyAmendment judges an amendment by the charter as it stood just before.
func (s *session) verifyAmendment(document []byte) error {
	amendment, err := charter.ReadAmendment(document)
	if err != nil {
		return err
	}
	before := s.Charter.At(amendment.Number - 1)
	verdict := "A quorum of trustees has signed it."
	if _, err := s.Charter.Amend(document); errors.Is(err, charter.ErrForked) {
		verdict += fmt.Sprintf(" But %v.", err)
	} else if _, err := before.Amend(document); err != nil {
		return err
	} else if amendment.Number < s.Charter.Mended && s.Charter.At(amendment.Number).MadeBy().Hash() != amendment.Hash() {
		verdict += fmt.Sprintf(" But a different amendment %d is in force here, and that fork has been mended.", amendment.Number)
	}
	return s.report(amendment, "%s\n%s", signing.DescribeAmendment(before, amendment), verdict)
}

func (s *session) verifySlice(document []byte) error {
	slice, err := certificate.Verify(s.Charter, document)
	if err != nil {
		return err
	}
	stream := slice.Stream()
	var p describe.Page
	p.Line(genuine, s.RegionName(stream.Source))
	records := s.describeExports(&p, slice)
	for _, control := range slice.Controls() {
		if outcome, ok := control.(certificate.Outcome); ok {
			records = append(records, describeOutcome(&p, stream, outcome)...)
		}
	}
	return s.report(fields{"source": s.RegionName(stream.Source), "destination": s.RegionName(stream.Destination), "records": records}, "%s", &p)
}

func (s *session) describeExports(p *describe.Page, slice *certificate.Slice) (records []fields) {
	stream := slice.Stream()
	for i, export := range slice.Exports() {
		id := client.ExportID{Source: stream.Source, Destination: stream.Destination, Index: slice.Records().First + uint64(i)}
		payer := s.Charter.FormatAddress(charter.Address{Region: stream.Source, Account: export.Payer})
		payee := s.Charter.FormatAddress(charter.Address{Region: stream.Destination, Account: export.Payee})
		if export.Purpose == certificate.Purse || export.Purpose == certificate.Grant && export.Payer != charter.Treasury {
			payee = "its purse in " + s.RegionName(stream.Destination)
		}
		p.Line("Export %s: %s sent %s to %s at %s.", id, payer, s.Money(export.Amount), payee, describe.When(export.Made))
		if export.Memo != "" {
			p.Line("Its memo is %q.", export.Memo)
		}
		if export.DeliverBy != 0 {
			p.Line("It must be delivered by %s.", describe.When(export.DeliverBy))
		}
		records = append(records, fields{"export": id, "payer": payer, "payee": payee, "amount": export.Amount, "memo": export.Memo})
	}
	if len(records) > 0 {
		p.Line("This proves that the money left. Only %s can say that it arrived, since it may have been cancelled.", s.RegionName(stream.Destination))
	}
	return records
}

func describeOutcome(p *describe.Page, control certificate.Stream, outcome certificate.Outcome) (records []fields) {
	for _, run := range outcome.Runs {
		first := client.ExportID{Source: control.Destination, Destination: control.Source, Index: run.First}
		which, verdict := "Export "+first.String(), "imported"
		if run.Count > 1 {
			which += fmt.Sprintf(" and the %d after it", run.Count-1)
		}
		if run.Verdict.Refused() {
			verdict = "refused, " + run.Verdict.String()
		}
		p.Line("%s: %s.", which, verdict)
		records = append(records, fields{"export": first, "count": run.Count, "verdict": run.Verdict.String()})
	}
	return records
}
