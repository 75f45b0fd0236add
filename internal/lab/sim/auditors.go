package sim

import (
	"context"

	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
)

// audit demands that the product's own audits bear out what the witnesses saw.
func (w *world) audit() {
	if report := w.auditStatements(); len(report.Findings) > 0 || report.Difference != 0 || report.Issued != w.books.issued || report.Loss != w.lost() {
		w.fail("P8: %d was issued, and the statements say %+v", w.books.issued, report)
	}
	for _, r := range w.regions {
		r.auditDeeply()
	}
	w.note("audited")
}

// auditStatements sails until every region has signed for its books as they
// stand, and audits those statements.
func (w *world) auditStatements() (report audit.Report) {
	const voyages = 20
	for range voyages {
		var statements [][]byte
		for _, r := range w.regions {
			statements = append(statements, r.currentStatement())
		}
		if report = audit.Statements(w.charter, statements); report.Settled {
			return report
		}
		w.voyage(10 * second)
	}
	w.fail("P8: after %d voyages the statements say %+v: %s", voyages, report, w.describe())
	return report
}

// currentStatement returns nil if the books have changed since the last was signed.
func (r *region) currentStatement() (statement []byte) {
	var due bool
	r.must(r.witness.Store.Read(func(l *ledger.Ledger) { due = l.StatementDue() }), "the witness")
	r.witness.look(func(view *store.View) {
		_, unsigned := view.Unsigned()
		for notice := range view.Notices() {
			if notice.Kind == ledger.Statement && notice.Region == r.id && !due && !unsigned {
				statement = notice.Raw
			}
		}
	})
	return statement
}

func (r *region) auditDeeply() {
	r.witness.look(func(view *store.View) {
		if report, err := audit.Deep(context.Background(), r.network.Charter, view); err != nil || len(report.Findings) > 0 {
			r.fail("the deep audit of honest r%d finds %+v (%v)", r.id, report.Findings, err)
		}
	})
}
