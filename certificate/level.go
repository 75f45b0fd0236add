package certificate

import "kestrelsound.coop/islandline/charter"

// Level returns the lowest level whose programs can read all the slice's records. A control
// record that level 1 may be unable to read says so by a method of the same name.
func (s *Slice) Level() charter.Level {
	if s.exports.version() >= idHashesVersion {
		return charter.GateExportsCarryIDs
	}
	level := charter.Level1
	for i := range s.exports.detailed {
		level = max(level, s.exports.detailed[i].Level())
	}
	for _, record := range s.controls {
		if record, ok := record.(interface{ Level() charter.Level }); ok {
			level = max(level, record.Level())
		}
	}
	return level
}

// Level returns the lowest level whose programs can read the export.
func (e *Export) Level() charter.Level {
	if e.IDHash != 0 {
		return charter.GateExportsCarryIDs
	}
	if e.Confined() != 0 {
		return charter.GatePursesReportHome
	}
	return levelOf(e.Purpose == Adjustment || e.Purse != nil)
}

// Level returns the lowest level whose programs can read the record.
func (c CancelRequest) Level() charter.Level {
	if c.NeedsSlice {
		return charter.GateCreditsUnderKeptRoots
	}
	return charter.Level1
}

// Level returns the lowest level whose programs can read the record.
func (Recall) Level() charter.Level { return charter.Level2 }

// Level returns the lowest level whose programs can read the record.
func (Switched) Level() charter.Level { return charter.Level2 }

// Level returns the lowest level whose programs can read the record.
func (v VisitorChange) Level() charter.Level {
	if v.tag() == confiningChangeTag {
		return charter.GatePursesReportHome
	}
	return levelOf(v.anchored())
}

// Level returns the lowest level whose programs can read the record.
func (o Outcome) Level() charter.Level { return levelOf(o.anchored()) }

// versionOfControl returns the lowest version of a slice that can carry a control leaf.
func versionOfControl(leaf []byte) byte {
	if len(leaf) > 0 && leaf[0] == rankedReportTag {
		return rankedReportsVersion
	}
	if len(leaf) > 0 && leaf[0] >= confiningChangeTag {
		return reportsVersion
	}
	if len(leaf) > 0 && leaf[0] == cancelFromSliceTag {
		return secondRequestsVersion
	}
	return version
}

func levelOf(switched bool) charter.Level {
	if switched {
		return charter.Level2
	}
	return charter.Level1
}
