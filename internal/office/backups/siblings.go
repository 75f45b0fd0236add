package backups

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/office/failure"
)

// siblingsOf returns the history at a path and those beside it, if that is in a follower's copy.
func siblingsOf(path string, passOver func(backup.History) bool) (named backup.History, all []backup.History, err error) {
	if path, err = filepath.Abs(path); err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil || !strings.HasPrefix(filepath.Base(path), backup.HistoryPrefix) {
		return named, nil, nil // Whoever opens it finds what is wrong.
	}
	histories, err := Dir(filepath.Dir(path)).Histories()
	at := slices.IndexFunc(histories, func(h backup.History) bool { return h.Path == path })
	if at < 0 || len(histories) == 1 {
		return named, nil, err
	}
	named = histories[at]
	if passOver != nil {
		histories = slices.DeleteFunc(histories, passOver)
	}
	return named, histories, nil
}

// mentionSiblings tells, once in a run, of any history beside the named one that may hold more.
func (o *Opener) mentionSiblings(path string, passOver func(backup.History) bool) {
	if o.toldOfSiblings {
		return
	}
	o.toldOfSiblings = true
	named, all, err := siblingsOf(path, passOver)
	if err != nil {
		fmt.Fprintf(o.Stderr, "The histories beside %s may hold more than it does, and cannot be read: %v\n", path, err)
	} else if rivals, _ := named.Rivals(all); len(rivals) > 0 {
		fmt.Fprintf(o.Stderr, "Only %s is read. These beside it are newer or longer:\n%s\n", path, describeHistories(rivals))
	}
}

// CheckSiblings comes before the restore of a region. It refuses a history that another has superseded.
func (o *Opener) CheckSiblings(path string, passOver func(backup.History) bool) error {
	named, all, _ := siblingsOf(path, passOver)
	rivals, best := named.Rivals(all)
	if best == nil {
		o.mentionSiblings(path, passOver)
		if older := named.Forerunners(all); len(older) > 0 {
			fmt.Fprintf(o.Stderr, "%s follows a restore. These beside it are from before that, and hold payments that it lacks if the region was restored from an older backup:\n%s\n"+
				"If the region never reopened after that restore, stop the follower, move %[1]s out of the copy, keep it, and name the last of these.\n", path, describeHistories(older))
		}
		return nil
	}
	if best.Lineage() != named.Lineage() { // Its notes do not say what it was restored from.
		return failure.Newf("%s follows a later restore than %s, and each may hold payments that the other lacks. These are newer:\n%s", best.Path, path, describeHistories(rivals)).
			Hinting("if the region reopened after that restore, name %s. If it never reopened and you are starting again, or that cannot be restored, stop the follower, move that history out of the copy, and keep it", best.Path)
	}
	return failure.Newf("%s reaches entry %d of lineage %v, which %s lacks. These are newer or longer:\n%s", best.Path, best.Reached.Index, best.Lineage(), path, describeHistories(rivals)).
		Hinting("name %s. If it cannot be restored, or the trustees have chosen against it, move it out of the copy, and keep it", best.Path)
}
