package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/backups"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/remote"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

type followBackupCommand struct {
	Into string      `arg:"" name:"copy" help:"A new directory, or one that a follower has used. It may be on a drive."`
	Own  ownDiskFlag `embed:""`
	At   siteFlag    `embed:""`
}

func (followBackupCommand) Help() string {
	return `Run it in another building, with the key that the charter names as the region's follower. ` +
		`It cannot read what it keeps. It runs until it is stopped. Exports and the receipts of revocations wait for it, though no local payment does.`
}

func (c followBackupCommand) Run(s *session) error {
	if err := checkNodesRunHere(); err != nil {
		return err
	}
	by, err := s.keys.Follower()
	if err != nil {
		return err
	}
	if saved, _ := durable.ReadFile(s.Path(remote.SiteFile)); c.At.Site == "" {
		c.At.Site = string(saved)
	}
	site, err := c.At.parse()
	if err != nil {
		return err
	}
	dir := backups.Dir(c.Into)
	if dir.Mounted, err = c.watchDrive(s); err != nil {
		return err
	}
	log := nodeCommand{}.logger(s).With("region", by.Region.Name)
	failed := make(chan struct{}, 1)
	for {
		ctx, stop := context.WithCancel(s.Ctx)
		ended := make(chan error, 1)
		go func() {
			defer stop()
			ended <- c.follow(newSession(&office.Office{Options: s.Options, Ctx: ctx}, nil), by, dir, site, failed, log)
		}()
		s.survey.AwaitOtherNodes(ctx, by.Region.ID, failed, log)
		stop()
		if err := <-ended; err != nil || s.Ctx.Err() != nil {
			return err
		}
		log.Info("the charter names other nodes, which are followed from now on")
		by.Close()
		if by, err = s.keys.Actor(by.Key, charter.Address{Region: by.Region.ID}); err != nil {
			return err
		}
	}
}

// follow asks the nodes that the actor knows until the session's context ends. It tells of each poll that fails.
func (c followBackupCommand) follow(s *session, by *keyring.Actor, dir backup.Dir, site string, failed chan<- struct{}, log *slog.Logger) error {
	follower, err := backup.OpenFollower(dir, backup.Limits{})
	if err != nil {
		return failure.Newf("cannot keep a copy in %s: %v", c.Into, err)
	}
	grant := readKeptGrant(s.Path(fmt.Sprintf(grantForm, by.Region.Name)), log)
	patience := new(pollPatience)
	var nodes []backup.Node
	for i := range by.Nodes() {
		nodes = append(nodes, &followedNode{session: s, pinned: by.Pin(i).Once(), site: site, grant: grant, patience: patience, failed: failed})
	}
	follower.Run(s.Ctx, nodes, log)
	return follower.Close()
}

// driveNote, beside the follower's charter, says that its copy is on a drive.
const driveNote = "copy-is-on-a-drive"

// watchDrive keeps a copy that has once been on a drive off the machine's own disk. Under a bare mount point
// the follower would begin another, and vouch for payments that the drive lacks.
func (c followBackupCommand) watchDrive(s *session) (mounted func() error, err error) {
	note := s.Path(driveNote)
	noted := durable.Exists(note)
	if noted && c.Own.AllowOwnDisk && s.OnOwnDisk(c.Into) {
		noted, err = false, durable.Remove(durable.Local, note)
	}
	return func() (err error) {
		switch onDrive := !s.OnOwnDisk(c.Into); {
		case noted && !onDrive:
			err = errors.New("the copy was on a drive, which is not there: mount it, or else start the follower once with --allow-own-disk")
		case onDrive && !noted: // It may be mounted while the follower runs.
			err = durable.WriteFile(note, []byte(c.Into+"\n"), 0o600)
			noted = err == nil
		}
		return err
	}, err
}

// A pollPatience is how long a node may leave the follower unanswered before another is asked. A sound one answers
// within half a second, and one run then crosses a link of 2 Mbit/s in a second. But one entry may be many times
// a usual run, so it doubles each time that every node has failed, and some by its timeout.
type pollPatience struct {
	failures, doublings int
	timedOut            bool
}

func (p *pollPatience) timeout() time.Duration { return 2 * time.Second << min(p.doublings, 4) }

func (p *pollPatience) note(err error, timedOut bool) {
	if p.failures, p.timedOut = p.failures+1, p.timedOut || timedOut; err == nil {
		*p = pollPatience{}
	} else if p.failures >= charter.RegionSize && p.timedOut {
		*p = pollPatience{doublings: p.doublings + 1}
	}
}

// grantInterval is how soon the follower learns of a new grant that changes nothing for it.
const grantInterval = time.Second

type followedNode struct {
	session  *session
	pinned   *client.Client
	site     string
	grant    *keptGrant
	patience *pollPatience
	failed   chan<- struct{}
	// The grants were last exchanged for a poll at this time, and under these recipients.
	exchanged time.Time
	keyID     string
}

func (n *followedNode) Log(asked backup.Request) (answer []byte, err error) {
	ctx, cancel := context.WithTimeout(n.session.Ctx, n.patience.timeout())
	defer cancel()
	if asked.KeyID != n.keyID || time.Since(n.exchanged) > grantInterval {
		n.exchanged, n.keyID = time.Now(), asked.KeyID
		err = n.grant.exchange(ctx, n.pinned)
	}
	if err == nil {
		asked.Site = n.site
		request, _ := json.Marshal(asked)
		answer, err = n.pinned.FollowLog(ctx, request)
	}
	if n.patience.note(err, ctx.Err() != nil); err != nil {
		n.exchanged = time.Time{}
		select {
		case n.failed <- struct{}{}:
		default:
		}
	}
	return answer, err
}

func (n *followedNode) Base(asked backup.Request) (io.ReadCloser, error) {
	request, _ := json.Marshal(asked)
	return n.session.streams.Download(func(ctx context.Context) (io.ReadCloser, error) {
		if err := n.grant.exchange(ctx, n.pinned); err != nil {
			return nil, err
		}
		return n.pinned.FollowBase(ctx, request)
	})
}

func (n *followedNode) Contradict(entry consensus.Cursor) error {
	ctx, cancel := context.WithTimeout(n.session.Ctx, n.patience.timeout())
	defer cancel()
	if err := n.grant.exchange(ctx, n.pinned); err != nil {
		return err
	}
	request, _ := json.Marshal(entry)
	return n.pinned.Contradict(ctx, request)
}
