package webhook

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// TakeBackForgotten takes back all that was sent of each account that a restore has forgotten, such as a purse's successor.
// Run begins with it. A purse that the key merely cannot read any more keeps its lines.
func (f *Forwarder) TakeBackForgotten(ctx context.Context) error {
	if f.IsForgotten == nil {
		return nil
	}
	parent, first := filepath.Split(f.Dir)
	logs, err := os.ReadDir(parent)
	if err != nil {
		return err
	}
	for _, log := range slices.Backward(logs) {
		if name := log.Name(); log.IsDir() && (name == first || strings.HasPrefix(name, first+"-")) {
			if err := f.takeBackIfForgotten(ctx, filepath.Join(parent, name)); err != nil && ctx.Err() == nil {
				return err
			}
		}
	}
	return nil
}

func (f *Forwarder) takeBackIfForgotten(ctx context.Context, dir string) error {
	sent, err := openSentLog(dir)
	if err != nil {
		return err
	}
	defer sent.db.Close()
	last, found, err := sent.last()
	if err != nil || !found {
		return err
	}
	var forgotten bool
	err = Persist(ctx, f.Log, func() (err error) {
		forgotten, err = f.IsForgotten(ctx, last.Event.Data.Account)
		return err
	})
	if !forgotten {
		return err
	}
	gone := follower{Forwarder: f, Address: last.Event.Data.Account, sent: sent}
	for ; found && err == nil; last, found, err = sent.last() {
		if err := gone.takeBack(ctx, last); err != nil {
			return err
		}
	}
	return err
}
