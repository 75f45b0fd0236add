package recover

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/survey"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// A Recoverer is one run of recover in the office.
type Recoverer struct {
	*Work
	flags  Request
	folder Folder
	by     *keyring.Actor
	// These are read from the flags.
	caps      map[charter.RegionID]charter.Amount
	rulings   []string
	backupEnd func() (consensus.Cursor, error)
	// nodes are the answers at the last look.
	nodes []survey.NodeAnswer
	// history is opened once a node lacks some.
	history *backup.Backup
	// triedVolumes were in a turn that failed.
	triedVolumes []uint64
	outOfRoom    bool
	// unread counts the volumes whose only copies have yet to be read back, as it has since unreadSince.
	unread      int
	unreadSince time.Time
	announced   string
}

// NewRecoverer reads nothing yet.
func NewRecoverer(work *Work, request Request) *Recoverer {
	return &Recoverer{Work: work, flags: request, folder: Folder(request.Folder)}
}

// Run takes every step that it can, and says what it needs next.
func (r *Recoverer) Run() error { return r.conclude(r.takeSteps()) }

func (r *Recoverer) takeSteps() (err error) {
	if r.by, err = r.keys.Officer(keyring.Operator); err != nil {
		return err
	}
	if err := r.chooseHistory(sync.OnceValue(func() []survey.NodeAnswer { return survey.AskNodes(r.Ctx, r.by.Client) })); err != nil {
		return err
	}
	if err := r.readFlags(); err != nil {
		return err
	}
	if len(r.folder.Notes()) == 0 && r.survey.RunsUnfenced(r.by.Region.ID) {
		return failure.Newf("%s is running, and is behind no fence, so there is nothing to recover", r.by.Region.Name).Hinting("to try a backup, add --rehearse")
	}
	if err := durable.MakeDir(durable.Local, r.flags.Folder, 0o755); err != nil {
		return err
	}
	if err := r.learnAmendments(); err != nil {
		return err
	}
	needed, err := r.pursue()
	if err != nil {
		return err
	}
	if needed.stage == "" {
		return r.finish()
	}
	r.askForFollower()
	if (needed.stage == "registrars" || needed.stage == "waiting") && len(r.Charter.Regions) > 1 {
		fmt.Fprintln(r.Stderr, "Members need not wait for the corrections, which are worked out now in case there is time.")
		r.offerCorrections()
	}
	return needed
}

// announce tells of a step once, though a node that is a moment behind may have it taken again.
func (r *Recoverer) announce(stage, format string, args ...any) error {
	if stage == r.announced {
		return nil
	}
	r.announced = stage
	return r.Report(fields{"stage": stage}, format, args...)
}

func (r *Recoverer) pause(duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-r.Ctx.Done():
		return failure.Newf("the recovery was interrupted").Hinting("run it again, and it carries on")
	}
}

// askForFollower is for a restored region that has yet to hear from the follower that it waits for.
func (r *Recoverer) askForFollower() {
	if slices.ContainsFunc(r.nodes, func(node survey.NodeAnswer) bool {
		return node.Ready && node.Backups != nil && node.Backups.Follower != nil && node.Backups.Follower.Awaited
	}) && !r.isFollowed() {
		fmt.Fprintln(r.Stderr, `Now start the backup follower, or if it is lost, run "islandline backup allow --none". Until then no revocation is confirmed, and nothing leaves for other regions.`)
	}
}

func (r *Recoverer) isFollowed() bool {
	return slices.ContainsFunc(r.nodes, func(node survey.NodeAnswer) bool {
		return node.Backups != nil && node.Backups.Follower != nil && node.Backups.Follower.Index > 0
	})
}

func (r *Recoverer) readFlags() error {
	rulings, err := r.flags.Rulings.read()
	if err != nil {
		return err
	}
	if len(r.Charter.Regions) == 1 && len(rulings.named) > 0 {
		return rulings.checkUsed() // There will be no round.
	}
	if r.flags.Replaces != 0 {
		return failure.Usagef("--replaces goes with --home, on the new machine")
	}
	r.rulings = rulings.spelledOut()
	r.backupEnd = sync.OnceValues(func() (consensus.Cursor, error) { return r.backups.End(r.flags.Backup) })
	r.caps, err = parseCaps(r.Office, r.by.Region, r.flags.Cap)
	return err
}

// pursue returns no need once members can pay. It sends history between its steps, so that neither waits for the other.
func (r *Recoverer) pursue() (needed need, _ error) {
	for told := (need{}); ; {
		err := r.reopen()
		needed, waits := errors.AsType[need](err)
		if err != nil && !waits {
			return needed, err
		}
		sending := r.hasHistoryToSend()
		if !sending && (waits || !r.awaitsReading()) && !(waits && r.flags.Wait && !needed.lacksFlag) {
			return needed, nil
		}
		if waits && needed != told {
			r.reportNeed(needed)
			told = needed
		}
		if sending {
			if err := r.sendHistory(); err != nil {
				return needed, err
			}
		}
		if err := r.pause(recoveryPoll); err != nil {
			return needed, err
		}
	}
}

// learnAmendments asks every region in reach, since an amendment drafted from an old charter would fork it.
func (r *Recoverer) learnAmendments() error {
	var asked []charter.RegionID
	for _, region := range r.Charter.Regions {
		if region.ID != r.by.Region.ID || r.ready() != nil {
			asked = append(asked, region.ID)
		}
	}
	notices, _ := r.survey.NoticesOf(r.Ctx, office.DraftPatience, asked...)
	return r.adopt(notices...)
}

// adopt takes amendments into the office's charter, and puts that in the folder.
func (r *Recoverer) adopt(amendments ...[]byte) (err error) {
	if err := r.KeepAmendments(slices.Concat(r.amendmentsOfHomes(), amendments)...); err != nil {
		return err
	}
	if r.by, err = r.keys.Actor(r.by.Key, charter.Address{Region: r.by.Region.ID}); err != nil {
		return err
	}
	return r.Papers.Write(r.folder.Path("charter"))
}

// amendmentsOfHomes returns the amendments and swaps that a machine may have added to the folder's charter.
func (r *Recoverer) amendmentsOfHomes() [][]byte {
	papers, err := home.ReadPapers(r.folder.Path("charter"))
	if err != nil || r.Charter.CheckSameBranch(papers.Current) != nil {
		return nil
	}
	return papers.Documents()[min(r.Charter.Number, papers.Current.Number):]
}

// ready returns the answer of the ready node that has applied most, or nil.
func (r *Recoverer) ready() (best *survey.NodeAnswer) {
	for i, node := range r.nodes {
		if node.Ready && node.Full && (best == nil || node.Applied > best.Applied) {
			best = &r.nodes[i]
		}
	}
	return best
}

// reopen takes every step that it can towards members paying.
func (r *Recoverer) reopen() error {
	for step := range maxSteps {
		if err := r.pause(time.Duration(step) * 20 * time.Millisecond); err != nil {
			return err
		}
		if len(r.amendmentsOfHomes()) > 0 {
			if err := r.adopt(); err != nil {
				return err
			}
		}
		r.nodes = survey.AskNodes(r.Ctx, r.by.Client)
		notes, best := r.folder.Notes(), r.ready()
		for _, node := range r.nodes {
			if node.Ready && slices.ContainsFunc(slices.Collect(maps.Values(notes)), func(n MachineNote) bool { return n.From.ClusterID.String() == node.Lineage }) {
				return needf("old_machines", "switch off the machine at %s, and take its disk out. It is one of the old ones, and could spend the same money again.", node.Address)
			}
		}
		if err := r.checkMachines(notes, best); err != nil {
			return err
		}
		switch {
		case best == nil:
			return cmp.Or(r.nameNewNodes(notes), r.awaitMachines(notes))
		case best.Fence == nil && best.Fenced != "":
			return failure.Newf("%s is read-only, and not by a restore: %s", r.by.Region.Name, best.Fenced)
		case best.Fence == nil:
			return nil
		case best.Fence.Number == 0:
			return needf("machines", "wait a moment. The nodes have met, and have yet to number their fence.")
		}
		if err := r.liftFence(*best.Fence); err != nil {
			return err
		}
	}
	return failure.Newf("%s does not move on from its fence", r.by.Region.Name).Hinting(`"islandline status" says what it waits for`)
}

// maxSteps is several times the three that a recovery takes: a draft, a restart and a lift.
const maxSteps = 20

func (r *Recoverer) awaitMachines(notes MachineNotes) error {
	var lines []string
	for _, id := range notes.Serving(r.by.Region) {
		var state string
		switch asked := slices.IndexFunc(r.by.Region.Nodes, func(node charter.Node) bool { return node.ID == id }); {
		case notes.LeaveOut(id):
			state = "is left out, and joins later"
		case !notes[id].Founds(r.by.Region):
			state = "has yet to be restored"
		case asked < 0:
			state = "is restored, as a spare that was swapped in: see that it runs"
		case r.nodes[asked].Error != "":
			state = "is restored, and does not answer: start it"
		default:
			state = "runs, and waits: " + r.nodes[asked].WaitingFor
		}
		lines = append(lines, fmt.Sprintf("  node %d %s", id, state))
	}
	return needf("machines", "stop the follower, and see that no old machine can start. Take the backup, its key and %s to each machine, and run this there.\n%s",
		r.folder, strings.Join(lines, "\n"))
}

// recoveryPoll is how often --wait looks again.
const recoveryPoll = 250 * time.Millisecond
