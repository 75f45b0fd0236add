package localnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os/exec"
	"path/filepath"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

func followerDir(dir, region string) string { return filepath.Join(dir, region, "follower") }

func (r *Region) followerDir() string { return followerDir(r.network.Dir, r.Name) }

const followersKeyFile = "follower.key"

// makeFollowersKey keeps one that is there.
func makeFollowersKey(dir string) (charter.Key, error) {
	path := filepath.Join(dir, followersKeyFile)
	if err := (home.KeyFile{Secret: charter.NewSecret()}).Create(path); err != nil && !errors.Is(err, fs.ErrExist) {
		return charter.Key{}, err
	}
	return home.ReadPublicKey(home.PublicKeyFile(path))
}

// FollowerCopy is the directory in which the region's backup follower keeps its copy.
func (r *Region) FollowerCopy() string { return filepath.Join(r.followerDir(), "copy") }

// StartFollower allows a backup follower in a running region, and starts it or starts it again.
func (r *Region) StartFollower(ctx context.Context) error {
	n := r.network
	if r.follower.Load().running() {
		return fmt.Errorf("the follower of %s is running already", r.Name)
	}
	if recipients := filepath.Join(n.Dir, backup.RecipientsFile); !durable.Exists(recipients) { // An earlier release laid out none.
		if err := backup.CreateKey(filepath.Join(n.Dir, backup.KeyFile), recipients, nil); err != nil {
			return err
		}
	}
	key, err := makeFollowersKey(r.followerDir())
	if err != nil {
		return err
	}
	allow := exec.CommandContext(ctx, n.Binary, "backup", "allow", key.String(), "--dir", n.Dir, "--region", r.Name, "--as", r.Name+"-operator")
	if said, err := allow.CombinedOutput(); err != nil {
		return fmt.Errorf("allowing a follower of %s: %w\n%s", r.Name, err, said)
	}
	follow := exec.Command(n.Binary, "backup", "follow", r.FollowerCopy(), "--dir", n.Dir, "--region", r.Name, "--as", filepath.Join(r.followerDir(), followersKeyFile))
	p, err := startProcess(follow, filepath.Join(r.followerDir(), "follower.log"), func(cmd *exec.Cmd) error { return spawn(cmd, nil) })
	r.follower.Store(p)
	return err
}

// WaitCopied waits until the follower holds all that the region has acknowledged.
func (r *Region) WaitCopied(ctx context.Context) error {
	return poll(ctx, func(ctx context.Context) (bool, error) {
		answer, err := r.Client().Copied(ctx)
		if err == nil && !answer.Copied {
			err = fmt.Errorf("the follower of %s is behind", r.Name)
		}
		return err == nil, err
	})
}

// FollowerPID returns the id of the follower's process, or zero.
func (r *Region) FollowerPID() int {
	if p := r.follower.Load(); p.running() {
		return p.Pid
	}
	return 0
}

// KillFollower ends the follower, if it runs.
func (r *Region) KillFollower() {
	if p := r.follower.Load(); p.expectEnd() {
		p.Kill()
		<-p.exited
	}
}
