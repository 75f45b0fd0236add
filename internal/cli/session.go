package cli

import (
	"io"

	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/backups"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/office/recover"
	"kestrelsound.coop/islandline/internal/office/remote"
	"kestrelsound.coop/islandline/internal/office/returns"
	"kestrelsound.coop/islandline/internal/office/signing"
	"kestrelsound.coop/islandline/internal/office/statement"
	"kestrelsound.coop/islandline/internal/office/survey"
	"kestrelsound.coop/islandline/internal/office/tables"
	"kestrelsound.coop/islandline/internal/office/transfer"
)

// A session is what every command works with: the office, each of its parts, and the standard output.
type session struct {
	*office.Office
	JSON   bool
	stdout io.Writer

	keys       *keyring.Keyring
	describe   *describe.Describer
	outbox     *outbox.Outbox
	repeater   *outbox.Repeater
	drafts     *signing.Reader
	tables     *tables.Tables
	statements *statement.Writer
	returns    *returns.Finder
	survey     *survey.Surveyor
	streams    *transfer.Streams
	letters    *recover.Letters
	refiller   *recover.Refiller
	remote     *remote.Shell

	// untold is set if a failure could not be printed.
	untold bool
	// backups is set by backupKeyFlag.opener.
	backups *backups.Opener
}

func newSession(o *office.Office, stdout io.Writer) *session {
	s := &session{Office: o, stdout: stdout, keys: keyring.NewKeyring(o), describe: describe.NewDescriber(o), streams: transfer.NewStreams(o), remote: remote.NewShell(o)}
	s.outbox = outbox.NewOutbox(o, s.keys)
	s.repeater = &outbox.Repeater{Outbox: s.outbox, Report: s.report, Redraft: s.redraft}
	s.drafts = signing.NewReader(o)
	s.tables = tables.NewTables(o, s.keys)
	s.statements = statement.NewWriter(o, s.keys)
	s.returns = returns.NewFinder(o, s.keys)
	s.survey = survey.NewSurveyor(o, s.keys)
	s.letters = recover.NewLetters(o, s.keys)
	s.refiller = recover.NewRefiller(o)
	return s
}

func (s *session) close() {
	s.outbox.Release()
	s.Close()
}
