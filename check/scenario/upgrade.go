package scenario

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// upgrade takes a network of an earlier release to this one, while everyone trades and nodes fail.
// One of level 1 is handed over to the bundled 0.3, and ends at level 3.
func upgrade(t *trial) {
	early, late := t.Regions()[0], t.Regions()[1]
	old := early.Machines()[0].Build
	t.crowd.Visit(early).SendTravellers(late)
	t.crowd.Visit(late).SendTravellers(early)
	t.trade(150)
	machines := t.shuffled(early)
	for _, m := range machines[:3] {
		t.install(m, rig.Current, promise.Upgrades)
	}
	t.amidst(early, "two releases run side by side", promise.Upgrades, t.killSome, t.emptySome, t.killAll)
	t.install(machines[0], old, promise.Upgrades)
	for _, m := range machines[3:] {
		t.install(m, rig.Current, promise.Upgrades)
	}
	result := t.Run("upgrade", "activate", "--yes", "--region", early.Name, "--timeout", "3s")
	t.Record.Expect(promise.Upgrades, result.Exit != 0, "activation, with one node on the previous release: %v", result)
	t.install(machines[0], rig.Current, promise.Upgrades)
	t.activate(early, old)

	draft := []string{"upgrade", "switch", "-o", t.Path("switch"), "--timeout", "3s"}
	level := charter.NewestLevel
	if old == rig.Level1 {
		level = charter.Floor
		draft = append(draft, "--inflow-cap", rig.InflowCap)
	}
	draft = append(draft, early.Name+".activation")
	result = t.Run(draft...)
	t.Record.Expect(promise.Switch, result.Exit != 0, "the switch, before %s has activated: %v", late.Name, result)
	t.amidst(early, "it trades with a region of the previous release", promise.Switch, t.killSome, t.payAcross, func(*rig.Region) { t.payAcross(late) })
	if old != rig.Level1 {
		t.sailBetweenReleases(early, late, old)
	}
	for _, m := range t.shuffled(late) {
		t.install(m, rig.Current, promise.Upgrades)
	}
	t.activate(late, old)

	t.Do(append(draft, late.Name+".activation")...)
	t.Sign(t.Path("switch"))
	heal := t.cutLinks(late)
	t.wait(1, 2)
	atSea := t.load(late)
	if old == rig.Level1 { // No later switch may retire a purse.
		t.Record.Switched = t.Record.Now()
	}
	t.Do("submit", t.Path("switch"), "--region", early.Name)
	t.ReadCharter()
	t.amidst(early, "only it has heard of the switch", promise.Switch, t.killSome)
	result = t.unload(early, atSea)
	t.Record.Expect(promise.Switch, result.Exit == 0, "a drive from before the switch: %v", result)
	heal()
	t.inEach(func(t *trial, r *rig.Region) {
		switched := rig.Within(patience, func() bool {
			status, _ := r.Leader().Status()
			return status.NetworkLevel == level
		})
		t.Record.Expect(promise.Switch, switched, "%s never heard of the switch", r.Name)
		if old == rig.Level1 { // Each that has flushed the switch now leaves 0.3.
			for _, m := range t.shuffled(r) {
				t.install(m, rig.Current, promise.Upgrades)
			}
		}
		t.amidst(r, "its log has entries of both levels", promise.Upgrades, t.killAll, t.emptySome)
	})
	if old != rig.Level1 {
		t.hearsOfADeadNode(early, late)
	}
	t.finish(promise.Upgrades, promise.Switch)
}

// install restarts a node on another build. It may have crashed, and so have a log to replay.
func (t *trial) install(m *rig.Machine, build rig.Build, promised int) {
	fault := nodeFault("%d is given islandline%s", m.Node, build)
	fault.Tries = append(fault.Tries, promised)
	t.harm(m.Region, fault, func() {
		crowd.Pick(t.Rand, []func(){m.Stop, m.Kill})()
		m.Build = build
		m.Start()
	})
}

// amidst takes some steps in a state of a region, so that a wrong answer meanwhile also breaks what was promised of that state.
func (t *trial) amidst(r *rig.Region, state string, promised int, steps ...func(*rig.Region)) {
	t.harm(r, record.Fault{What: state, Tries: []int{promised}}, func() {
		for _, step := range steps {
			step(r)
		}
	})
}

// activate demands that an order of each level that the old build lacks is taken afterwards, and not before.
func (t *trial) activate(r *rig.Region, old rig.Build) {
	v := t.crowd.Visit(r)
	member := v.Town.Rich[100]
	limit := order.SetLimit{Daily: crowd.Supply}
	var newer []*crowd.Sent
	if old == rig.Level1 {
		phone := crowd.Member{Address: member.Address, Secret: charter.NewSecret()}
		v.Must(v.Sign(member, order.AddKey{Key: phone.Secret.Key()}))
		newer = append(newer, v.Sign(phone, order.ConfineKey{Key: phone.Secret.Key()}), v.Sign(member, limit))
	} else {
		newer = append(newer, v.SignHavingSeen(member, order.NeverSet, limit))
	}
	for _, s := range newer {
		for _, m := range r.Machines() {
			answer := v.Once(s, m, crowd.Patience)
			t.Record.Expect(promise.Upgrades, !answer.Decided(), "before activation, %s told %v %s %s", m.Name, s.Body.Kind(), answer.Answer, answer.Code)
		}
	}
	t.amidst(r, record.Activation, promise.Upgrades, func(*rig.Region) { t.Do("upgrade", "activate", "--yes", "--region", r.Name) })
	for _, s := range newer {
		answer := v.Insist(s)
		t.Record.Expect(promise.Upgrades, answer.Answer == record.Applied, "after activation, %v was told %s %s", s.Body.Kind(), answer.Answer, answer.Code)
	}
}

// payAcross demands that a payment from one of two regions settles.
func (t *trial) payAcross(from *rig.Region) {
	others := slices.DeleteFunc(t.Regions(), func(r *rig.Region) bool { return r == from })
	t.Record.Expect(promise.Switch, t.crosses(from, others[0]), "a payment from %s to a region of another level never settled", from.Name)
}

// crosses makes a payment between two regions, and reports whether it is imported.
func (t *trial) crosses(from, to *rig.Region) bool {
	v := t.crowd.Visit(from)
	payer := v.Town.Rich[50]
	return t.isImported(payer, *v.Must(v.Sign(payer, v.Payment(payer, v.Towns[to.ID]))).Export)
}

// isImported reports whether a payer hears in time that an export has arrived.
func (t *trial) isImported(payer crowd.Member, id client.ExportID) bool {
	v := t.crowd.Visit(t.regionOf(payer))
	return rig.Within(patience, func() bool {
		export := v.ReadExport(payer, id)
		return export != nil && export.State == client.ExportImported
	})
}
