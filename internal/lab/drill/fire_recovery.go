package drill

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// errNeeds is how "islandline recover" says that it waits for somebody.
var errNeeds = errors.New("it needs something")

func (b *burning) islandline(ctx context.Context, args ...string) (said []byte, err error) {
	said, err = exec.CommandContext(ctx, b.Net.Binary, append(args, "--dir", b.Net.Dir)...).CombinedOutput()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 6 {
		err = errNeeds
	}
	if err != nil {
		err = fmt.Errorf("islandline %s: %w:\n%s", args[0], err, said)
	}
	return said, err
}

func (b *burning) papers(name string) string { return filepath.Join(b.work, "papers", name) }

func (b *burning) recover(ctx context.Context, flags ...string) error {
	_, err := b.islandline(ctx, append([]string{"recover", b.region.FollowerCopy(), b.papers(""), "--region", b.region.Name}, flags...)...)
	return err
}

// signDrafts has the trustees sign those that match a pattern, and counts them.
func (b *burning) signDrafts(ctx context.Context, pattern string) (signed int, err error) {
	drafts, _ := filepath.Glob(b.papers(pattern))
	for _, draft := range drafts {
		for _, trustee := range []string{"trustee-1", "trustee-2"} {
			if _, err := b.islandline(ctx, "sign", "--yes", "--as", trustee, draft); err != nil {
				return 0, err
			}
		}
	}
	return len(drafts), nil
}

// reopen plays an operator and trustees who take no time. It returns once the office's command has, with the history sent.
func (b *burning) reopen(ctx context.Context) error {
	if err := b.recover(ctx); !errors.Is(err, errNeeds) {
		return fmt.Errorf("the office did not ask for the machines: %w", err)
	}
	var machines errgroup.Group
	for _, node := range b.region.Nodes {
		machines.Go(func() error {
			if err := b.recover(ctx, "--home", node.Home); err != nil {
				return err
			}
			return node.Start()
		})
	}
	if err := machines.Wait(); err != nil {
		return err
	}
	b.Figure("restored_s", record.Now().Sub(b.lit))
	b.Sayf("five machines are restored")

	office, ctx := errgroup.WithContext(ctx)
	office.Go(func() error {
		if err := b.recover(ctx, "--destroyed", "--reopen", "--wait"); !errors.Is(err, errNeeds) {
			return err
		}
		return nil
	})
	office.Go(func() error { return b.signAndPay(ctx) })
	office.Go(func() error { return errors.Join(b.region.WaitReady(ctx), b.region.StartFollower(ctx)) })
	return office.Wait()
}

func (b *burning) signAndPay(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 3*patience)
	defer cancel()
	for signed := 0; signed == 0; {
		if !Sleep(ctx, 20*time.Millisecond) {
			return fmt.Errorf("nothing was drafted for the trustees: %w", context.Cause(ctx))
		}
		if signed, err = b.signDrafts(ctx, "reopen-*"); err != nil {
			return err
		}
	}
	for Sleep(ctx, 20*time.Millisecond) {
		papers, err := home.ReadPapers(b.Net.CharterFile())
		if err != nil || papers.Current.RestoredGeneration(b.region.ID) == 0 {
			continue
		}
		if err := errors.Join(b.traders.hearOf(papers.Current), b.Crowd.Connect(b.region.ID, papers.Current)); err != nil {
			return err
		}
		if err := b.traders.payOnceOpen(ctx); err != nil {
			return fmt.Errorf("%s did not reopen: %w", b.region.Name, err)
		}
		b.Figure("reopened_s", record.Now().Sub(b.lit))
		b.EndFault(record.Fault{Kind: "fire", Region: b.region.ID, From: b.lit, Outage: true})
		b.Sayf("a member has paid")
		return nil
	}
	return fmt.Errorf("the trustees' amendment was not submitted: %w", context.Cause(ctx))
}

// correct goes round until the office says that it has finished.
func (b *burning) correct(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, harbourPatience)
	defer cancel()
	for signings := 0; ; {
		signed, err := b.signDrafts(ctx, "corrections-*[0-9]")
		if signings += min(signed, 1); err == nil {
			err = b.recover(ctx)
		}
		if err == nil {
			b.Figure("correction_rounds", signings)
			b.Figure("corrected_s", record.Now().Sub(b.lit))
			b.Sayf("every correction is in")
		}
		if !errors.Is(err, errNeeds) || !Sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}
