package cli

import (
	"fmt"
	"io"
	"path/filepath"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/store"
)

// checkpointsDir lies beside the charter. Without it, a deep audit checks everything again.
const checkpointsDir = "audited"

const checkpointPurpose = "islandline audit checkpoint secret v1\n"

// checkpoints are those of an operator's audits of the running region.
func (s *session) checkpoints(operated *actor) audit.Checkpoints {
	secret := operated.key.Secret.Sign([]byte(checkpointPurpose))
	return audit.Checkpoints{Dir: s.path(checkpointsDir), Secret: string(secret[:])}
}

// auditStored has checkpoints of its own. An old backup's would set the operator's back to volumes that the nodes no longer have.
func (s *session) auditStored(backup io.Reader, flag backupKeyFlag, scratch string) (audit.DeepReport, error) {
	key, err := flag.read(s, checkpointsDir)
	if err != nil { // A backup in the clear needs no key.
		return audit.Backup(s.ctx, s.papers.Founding, backup, scratch)
	}
	kept := audit.Checkpoints{Dir: filepath.Join(s.path(checkpointsDir), "backups"), Secret: key.Derive(checkpointPurpose)}
	return s.auditDeeply(kept, backup, nil, scratch)
}

// auditDeeply carries on from the last seal that was checked. The backup may be an increment, without some volumes.
func (s *session) auditDeeply(kept audit.Checkpoints, backup io.Reader, without store.Held, scratch string, signed ...*certificate.Statement) (audit.DeepReport, error) {
	report, err := kept.Backup(s.ctx, s.papers.Founding, backup, without, scratch, signed...)
	if report.Unsaved != nil {
		fmt.Fprintf(s.stderr, "The next deep audit cannot carry on from this one: %v\n", report.Unsaved)
	}
	return report, err
}
