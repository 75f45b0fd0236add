package judge

import (
	"time"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
)

// scans demands that none denies an account, misnames it, or shows a state that is over a second old.
func (j *judge) scans() {
	for _, s := range j.Scans {
		j.tried(promise.RecentScans)
		switch a := j.living(s.Account); {
		case s.Payee == nil:
			j.wrong(s.Call, of(promise.RecentScans), "%s had been opened, and a scan found no such account", j.name(s.Account))
		case s.Closed == record.Never && s.Payee.State != "open":
			j.wrong(s.Call, of(promise.RecentScans), "%s was open, and a scan showed it as %s", j.name(s.Account), s.Payee.State)
		case s.Start-s.Closed > time.Second && s.Payee.State != "closed":
			j.wrong(s.Call, of(promise.RecentScans), "%v after %s was closed, a scan showed it as %s", s.Start-s.Closed, j.name(s.Account), s.Payee.State)
		case a != nil && !s.Payee.NameWithheld && s.Payee.Name != a.Summary.Name:
			j.wrong(s.Call, of(promise.RecentScans), "a scan named %s %q", j.name(s.Account), s.Payee.Name)
		}
	}
}
