package recover

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"reflect"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/backups"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/survey"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// A Machine is one run of recover beside a node.
type Machine struct {
	*Work
	Request
}

// Run takes one node from a home with no data to a restored one that can be started, or says what it needs first.
func (m Machine) Run() error { return m.conclude(m.takeSteps()) }

func (m Machine) takeSteps() error {
	if len(m.Cap) > 0 || !reflect.ValueOf(m.Rulings).IsZero() {
		return failure.Usagef("a machine can do nothing with --cap, --waive and the like").Hinting("give them in the office, with no --home or ISLANDLINE_HOME")
	}
	if err := m.backups.CheckSiblings(m.Backup, nil); err != nil {
		return err
	}
	folder := Folder(m.Folder)
	papers, err := home.ReadPapers(folder.Path("charter"))
	if errors.Is(err, fs.ErrNotExist) {
		return needf("office", "run this in the office first, with an operator's key and no ISLANDLINE_HOME. That puts the charter in %s.", m.Folder)
	} else if err != nil {
		return err
	}
	if _, err := home.Open(m.Home); errors.Is(err, fs.ErrNotExist) {
		return needf("home", "put this node's home back at %s, from its backup, and run this again.\n"+
			`If that is lost too, run "islandline init node" with a number never used before, and then this with --replaces OLD_NUMBER.`, m.Home)
	}
	h, err := office.OpenHome(m.Home)
	if err != nil {
		return err
	}
	if err := m.join(h, papers); err != nil {
		return err
	}
	return m.restoreMachine(h)
}

// join gives a home the folder's charter. A new one first needs the trustees and the secretary.
func (m Machine) join(h *home.Home, papers *home.Papers) error {
	folder, id := Folder(m.Folder), h.Config.Node
	region := papers.Current.RegionNamed(h.Config.Region)
	if region == nil {
		return failure.Newf("the charter in %s has no region %s", m.Folder, h.Config.Region)
	}
	if papers.Current.LastEntry(region.ID, id) == nil && !office.Exists(h.CharterFile()) {
		return m.offerCard(h, region)
	}
	if region.Node(m.Replaces) != nil {
		return failure.Usagef("the charter already names node %d, and not in the place of node %d", id, m.Replaces).Hinting("--replaces goes with a new home, until the trustees have signed for it")
	}
	if err := joinCertified(h, papers, folder.Path("%s/%d.crt", region.Name, id)); err != nil {
		return err
	}
	// Founders must hold the same amendments, and no home gives one up. So the newest goes round.
	held, err := h.Papers()
	if err != nil || len(held.Documents()) <= len(papers.Documents()) {
		return err
	}
	return held.Write(folder.Path("charter"))
}

// joinCertified takes the certificate that was brought, unless the home has one that will do.
func joinCertified(h *home.Home, papers *home.Papers, brought string) error {
	join := func(path string) error {
		certificate, err := durable.ReadFile(path)
		if err != nil {
			return home.CertificateError{Err: fmt.Errorf("this node has no certificate: %w", err)}
		}
		return h.Join(papers, certificate)
	}
	err := join(h.CertificateFile())
	if errors.As(err, new(home.CertificateError)) && office.Exists(brought) {
		err = join(brought)
	}
	switch {
	case errors.As(err, new(home.CertificateError)):
		return failure.Newf("%v", err).
			Hinting(`check this machine's clock. If it is right, the secretary makes a certificate from %s with "islandline init certificate". Put that at %s, and run this again`, h.CardFile(), brought)
	case err != nil:
		return failure.Newf("this home cannot be used: %v", err).
			Hinting(`put back a newer copy of it, or make a new one with "islandline init node", and run this with --replaces %d`, h.Config.Node)
	}
	return nil
}

func (m Machine) offerCard(h *home.Home, region *charter.Region) error {
	folder, id := Folder(m.Folder), h.Config.Node
	if m.Replaces != 0 || folder.Notes()[id].Replaces == 0 {
		if region.Node(m.Replaces) == nil {
			return failure.Usagef("the charter does not name node %d of %s", id, region.Name).Hinting("say which of its nodes this one takes the place of, with --replaces")
		}
		card, err := durable.ReadFile(h.CardFile())
		if err == nil {
			err = durable.MakeDir(durable.Local, folder.Path("%s", region.Name), 0o755)
		}
		if err == nil {
			err = durable.WriteFile(folder.Path("%s/%d.card", region.Name, id), card, 0o644)
		}
		if err == nil {
			err = folder.WriteNote(MachineNote{Node: id, Replaces: m.Replaces})
		}
		if err != nil {
			return err
		}
	}
	return needf("new_nodes", "this node's card is in %s. Do the same on each other machine whose home is new, and then run this in the office.", m.Folder)
}

func (m Machine) restoreMachine(h *home.Home) error {
	papers, config, err := survey.NodeConfig(h, nil)
	if err != nil {
		return err
	}
	end, err := m.backups.End(m.Backup)
	if err = backups.ExcuseGap(err, m.UntilDamage, io.Discard); err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	pin, _ := config.Pin() // A restore writes it anew.
	folder := Folder(m.Folder)
	note := folder.Notes()[config.ID]
	ours := config.Dir().HoldsLedger() && note.Restored() && note.Founding.Share == pin.Founding.Share
	if ours && !note.IsOf(end, m.Without) {
		fmt.Fprintf(m.Stderr, "This node was restored with another backup or --without, to entry %d of lineage %v.\n", note.From.Index, note.From.ClusterID)
	} else if ours && !pin.Unsettled() {
		return m.reportHasRun(h, note, pin.ClusterID)
	} else if ours && m.checkAgreed(h, note) == nil {
		return m.reportRestored(note)
	}
	if running, err := m.survey.RegionRuns(h); err != nil {
		return err
	} else if running {
		return failure.Newf("%s is running, so nothing was restored", h.Config.Region).
			Hinting(`if those are its old machines, switch them off. To restore it afresh, stop every node. If it has been restored without this node, run "islandline init rejoin LINEAGE" here, and start it`)
	}
	if err := m.makeRoom(config, pin.Founding.Restored && pin.Unsettled()); err != nil {
		return err
	}
	note = MachineNote{Node: config.ID, Backup: end, Epoch: papers.Current.Region(config.Region).Epoch}
	if err := m.restoreInto(config, &note); err != nil {
		return err
	}
	if err := errors.Join(folder.WriteNote(note), m.checkAgreed(h, note)); err != nil {
		return err
	}
	return m.reportRestored(note)
}

// makeRoom needs nobody's word for a restore that never met its fellows, since that holds nothing new.
func (m Machine) makeRoom(config node.Config, unmet bool) error {
	if !config.Dir().HoldsLedger() {
		return nil
	}
	if !m.SetAside && !unmet {
		return needf("salvage", "%s still holds a ledger, which may know more than the backup.\n"+
			`Stop every node, and run "islandline backup salvage FILE" on each that has one. Recover from whichever file or backup has the highest term, and then the highest entry. Then run this with --set-aside.`, config.DataDir)
	}
	aside, err := config.Quarantine()
	if err != nil {
		return err
	}
	fmt.Fprintf(m.Stderr, "What this node held is now in %s.\n", aside)
	return nil
}

// restoreInto leaves a directory's history for the office to send, since members need none of it to pay.
func (m Machine) restoreInto(config node.Config, note *MachineNote) error {
	base, err := m.backups.OpenBase(m.Backup, !m.historyComesLater())
	if err != nil {
		return err
	}
	defer base.Close()
	config.FollowerRemains = !m.FollowerLost
	_, note.From, err = node.RestoreFollowed(config, bufio.NewReaderSize(base, 1<<20), base.Log(m.backups, m.UntilDamage), m.Without...)
	if errors.Is(err, node.ErrFollowed) {
		return needf("follower", "nothing was restored: %v. A restore from %s may bring back a revoked key, and forget payments.\n"+
			"Recover from the follower's copy. If that is lost, or holds less, add --follower-lost.", err, m.Backup)
	} else if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	pin, err := config.Pin()
	note.Founding = pin.Founding
	return err
}

// checkAgreed finds out now what the nodes would only wait for later.
func (m Machine) checkAgreed(h *home.Home, own MachineNote) error {
	papers, err := h.Papers()
	if err != nil {
		return err
	}
	region := papers.Current.RegionNamed(h.Config.Region)
	if !own.Founds(region) {
		return failure.Newf("the backup names other nodes than this charter does").
			Hinting(`give the office a newer charter, with "islandline charter --from FILE". Run this there, and then here again`)
	}
	var others []charter.NodeID
	for id, note := range Folder(m.Folder).Notes() {
		if note.Founds(region) && !own.LeavesOut(id) && note.Founding.Origin != own.Founding.Origin {
			others = append(others, id)
		}
	}
	if slices.Sort(others); len(others) > 0 {
		return needf("machines", "this node is restored, to entry %d of lineage %v, but nodes %v were given another backup, charter or --without.\n"+
			"See that the follower is stopped, and run this again on those, or else here with what they were given.", own.From.Index, own.From.ClusterID, others)
	}
	return nil
}

// reportHasRun is for a node that has met the others since it was restored. Unless they still run, the region may have been lost again.
func (m Machine) reportHasRun(h *home.Home, note MachineNote, lineage consensus.ClusterID) error {
	if running, err := m.survey.RegionRuns(h); err != nil {
		return err
	} else if !running {
		return needf("machines", "node %d has run since it was restored from this backup, in lineage %v, and may hold newer payments. Nothing was changed.\n"+
			"If the nodes are only stopped, start them. If the region has been lost again, begin again with its newest backup and a new folder.", note.Node, lineage)
	}
	return m.Report(fields{"stage": "restored", "node": note.Node, "backup": note.From},
		"Node %d is restored, and has since joined lineage %v, which is running. Nothing was changed.\nNEXT: see that it runs, and then run this in the office.", note.Node, lineage)
}

func (m Machine) reportRestored(note MachineNote) error {
	return m.Report(fields{"stage": "restored", "node": note.Node, "backup": note.From},
		"Node %d is restored to %s, from lineage %v. If there is a later backup, start no node, and use that.\n"+
			"NEXT: start it, with \"systemctl enable --now islandline\". Do the same on the other machines, and then run this in the office.",
		note.Node, describe.When(charter.Time(note.From.Time)), note.From.ClusterID)
}
