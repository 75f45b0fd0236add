package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/recover"
	"kestrelsound.coop/islandline/internal/store"
)

type refillBackupCommand struct {
	From string        `arg:"" name:"backup"`
	Key  backupKeyFlag `embed:""`
}

// Run may be interrupted and repeated, since it sends only what is lacking. The nodes trust
// nothing that it sends: each checks a volume against its own label and seal.
func (c refillBackupCommand) Run(s *session) error {
	by, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return err
	}
	from, err := c.Key.opener(s).Newest(c.From)
	if err != nil {
		return err
	}
	sent, nodes, err := c.refill(s, by, from)
	if err != nil {
		return err
	}
	later, err := c.refillFromLog(s, by, from)
	if sent += later; err != nil {
		return err
	}
	if absent := s.refiller.Absence(by); len(absent.Away) > 0 {
		return failure.Newf("the nodes took %s, and were not sent %s, since they await their archive", describe.Count(sent, "volume"), describe.Volumes(absent.Away)).
			Hinting(`connect it, or if it is lost, prepare new drives, and run this again once "islandline status" says that they lack those`)
	} else if len(absent.Unread) > 0 {
		return failure.Newf("the nodes took %s, and have yet to read %s back from their archive", describe.Count(sent, "volume"), describe.Volumes(absent.Unread)).
			Hinting(`keep the backup, and run this again once "islandline status" says that they have`)
	}
	return s.report(fields{"sent": sent, "nodes": nodes},
		"Sent %s to %s. Any other node fetches them from those, and \"islandline status\" says when all are whole.",
		describe.Count(sent, "volume"), describe.Count(nodes, "node"))
}

// refill goes at the pace at which volumes leave for the archive, if the disks cannot hold them all.
func (refillBackupCommand) refill(s *session, by *keyring.Actor, from *backup.Backup) (total, nodes int, _ error) {
	for {
		sent, nodes, err := s.refiller.Refill(by, from, func(uint64) bool { return true })
		if total += sent; !errors.Is(err, recover.ErrAwaitsRoom) {
			return total, nodes, err
		}
		select {
		case <-time.After(time.Second):
		case <-s.Ctx.Done():
			return total, nodes, s.Ctx.Err()
		}
	}
}

// refillFromLog sends the volumes that were closed after a follower's base, which only a replay of its log makes.
func (c refillBackupCommand) refillFromLog(s *session, by *keyring.Actor, base *backup.Backup) (sent int, err error) {
	isWanted := func(status client.Status, number uint64) bool {
		return number > uint64(len(base.Volumes)) && recover.LacksVolume(status, number)
	}
	wanted := s.refiller.OnEveryNode(by, isWanted)
	if len(wanted) == 0 {
		return 0, nil
	}
	if base.HasLog() {
		lacking, err := s.refiller.LackedVolumes(by)
		if err != nil {
			return 0, err
		}
		replayed, err := c.Key.opener(s).Open(c.From, false)
		if err != nil {
			return 0, err
		}
		defer replayed.Close()
		err = store.EachVolume(bufio.NewReader(replayed), func(number uint64, file io.Reader) error {
			content, err := io.ReadAll(file)
			for node, status := range lacking {
				if err == nil && isWanted(status, number) {
					err = s.streams.Upload(bytes.NewReader(content), func(ctx context.Context, file io.Reader) error { return by.Pin(node).GiveVolume(ctx, number, file) })
					sent++
				}
			}
			wanted = slices.DeleteFunc(wanted, func(other uint64) bool { return other == number })
			return err
		})
		if err != nil || len(wanted) == 0 {
			return sent, err
		}
	}
	return sent, failure.Newf("every node still lacks %s, from after this backup", describe.Volumes(wanted)).
		Hinting("run it again with a newer backup, or the follower's copy")
}
