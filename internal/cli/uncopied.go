package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

// A restore forgets whatever came after its backup, and a forgotten revocation, freeze or recovery lets a thief
// back in. So each stays in "uncopied/" until the region's follower has it, and "resend" gives it again if need be.

const (
	uncopiedDir = "uncopied"
	// uncopiedForm names a file for when its order was applied, and then for its id.
	uncopiedForm = "%015d-%s"
	// uncopiedLife ends the wait in a region that has only nightly backups.
	uncopiedLife = 90 * 24 * time.Hour
	// copiedPatience is a little more than a node waits for its follower.
	copiedPatience = 3 * time.Second
)

type uncopiedOrder struct {
	*order.Signed
	path    string
	applied charter.Time
}

func (s *session) uncopied(signed *order.Signed, applied charter.Time) uncopiedOrder {
	return uncopiedOrder{signed, s.path(uncopiedDir, fmt.Sprintf(uncopiedForm, applied, signed.ID.String()+".order")), applied}
}

func (kept uncopiedOrder) write() error {
	if err := durable.MakeDir(durable.Local, filepath.Dir(kept.path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(kept.path, encodeOrder(kept.Signed), 0o600)
}

// keepUntilCopied is for an order that has just been applied.
func (s *session) keepUntilCopied(region *client.Client, signed *order.Signed, receipt client.Receipt) {
	latest := s.uncopied(signed, receipt.Time)
	if order.OnlyProtects(signed.Body) && !s.isCopied(region) {
		if err := latest.write(); err != nil {
			fmt.Fprintf(s.stderr, "islandline: the order was applied, but could not be kept. If the region is restored from a backup, give it again: %v\n", err)
			return
		}
	}
	kept, _ := s.readUncopied()
	for _, earlier := range kept {
		if receipt.Replayed && earlier.Generation >= signed.Generation {
			continue // A replay may be the older of the two.
		}
		if earlier.path != latest.path && (takesPlaceOf(signed, earlier.Signed) || earlier.Region == signed.Region && receipt.Time-earlier.applied > charter.Time(uncopiedLife.Milliseconds())) {
			earlier.forget()
		}
	}
}

// isUnconfirmed reports whether an order is in force, and failed only because the follower may lack it.
func isUnconfirmed(err error) bool {
	return err != nil && failureOf(err).Code == client.CodeNotCopied
}

// keepUnconfirmed moves an order out of the outbox once its region has said that it is in force, and is not copied.
func (s *session) keepUnconfirmed(region *client.Client, saved savedOrder, problem *client.Problem) error {
	s.keepUntilCopied(region, saved.order, client.Receipt{Time: problem.Time, Replayed: true}) // It may be.
	_ = saved.discard()                                                                        // One that stays is only sent again.
	f := failureOf(problem)
	f.Message, f.ID = sentence(problem.Detail), saved.order.ID.String()
	return f.hinting(`tell the operator of %s. Run "islandline resend" once the follower is back, or after a restore`, s.regionName(saved.order.Region))
}

func (s *session) isCopied(region *client.Client) bool {
	ctx, cancel := context.WithTimeout(s.ctx, copiedPatience)
	defer cancel()
	answer, err := region.Copied(ctx)
	return err == nil && answer.Copied
}

// awaitsFollower reports whether a region is known to be held up by its follower.
func (s *session) awaitsFollower(by *actor) bool {
	ctx, cancel := context.WithTimeout(s.ctx, copiedPatience)
	defer cancel()
	answer, err := by.Copied(ctx)
	return err == nil && answer.Awaited && !answer.Copied
}

// confirmCopied comes between a read, which never waits for the follower, and the word that a revocation, freeze
// or recovery was made before. It fails where the region would withhold that order's receipt. found is what was read.
func (s *session) confirmCopied(by *actor, found string) error {
	answer, err := by.Copied(s.patience())
	if client.CodeOf(err) == client.CodeNotFound || err == nil && (answer.Copied || !answer.Awaited) {
		return nil // A node that lacks the route waits for no follower.
	}
	f := unknownf("%s, but the backup follower is not known to have that, so a restore of the region may undo it.", found)
	if err != nil {
		f.Message += fmt.Sprintf(" %s did not say: %s", by.region.Name, cause(err))
		return f.hinting("run this command again")
	}
	f.Code = client.CodeNotCopied
	return f.hinting("tell the operator of %s, and run this command again once the follower is back", by.region.Name)
}

func (kept uncopiedOrder) forget() {
	_ = durable.Remove(durable.Local, kept.path) // One that stays is only asked about again.
}

// readUncopied returns them oldest first.
func (s *session) readUncopied() (kept []uncopiedOrder, failures []error) {
	names, _ := durable.Local.List(s.path(uncopiedDir))
	slices.Sort(names)
	for _, name := range names {
		next := uncopiedOrder{path: s.path(uncopiedDir, name)}
		if _, err := fmt.Sscanf(name, uncopiedForm, &next.applied, new(string)); err != nil || filepath.Ext(name) != ".order" || !durable.Exists(next.path) {
			continue
		}
		text, err := durable.ReadFile(next.path)
		if err == nil {
			next.Signed, err = decodeOrder(text)
		}
		if err != nil {
			failures = append(failures, failf("%s held a revocation, freeze or recovery, and cannot be read: %v", next.path, err).
				hinting("if the region has been restored since, give that order again; then delete the file"))
			continue
		}
		kept = append(kept, next)
	}
	return kept, failures
}

// repeatUncopied gives again each order that its region has forgotten, and lets go of those that are now copied.
func (s *session) repeatUncopied() (repeated int, failures []error) {
	kept, failures := s.readUncopied()
	for len(kept) > 0 {
		id := kept[0].Region
		ofRegion := func(o uncopiedOrder) bool { return o.Region == id }
		own := slices.DeleteFunc(slices.Clone(kept), func(o uncopiedOrder) bool { return !ofRegion(o) })
		count, failed := s.repeatIn(id, own)
		repeated, failures, kept = repeated+count, append(failures, failed...), slices.DeleteFunc(kept, ofRegion)
	}
	return repeated, failures
}

func (s *session) repeatIn(id charter.RegionID, kept []uncopiedOrder) (repeated int, failures []error) {
	region, err := s.connect(id)
	if err != nil {
		return 0, []error{err}
	}
	var remembered []uncopiedOrder
	for _, next := range kept {
		receipt, err := s.submit(region, next.Signed)
		switch code := client.CodeOf(err); {
		case err == nil && receipt.Time == next.applied:
			remembered = append(remembered, next)
			continue
		case err == nil:
			s.keepUntilCopied(region, next.Signed, receipt)
			next.forget()
			err = s.reportRepeated(next, receipt)
		case code == client.CodeBeforeRestore || code == client.CodeExpired || code == client.CodeSuperseded && !next.Seen.IsZero():
			err = s.signAfresh(region, next)
		default:
			f := failureOf(err)
			f.Message = fmt.Sprintf("%s did not confirm that it remembers this order, which stays in %s: %s\n%s", s.regionName(id), next.path, s.describe(next.Order), f.Message)
			if failures = append(failures, f); !client.Declined(err) && code != client.CodeNotCopied {
				return repeated, failures // The others would wait as long.
			}
			continue
		}
		if repeated++; err != nil {
			failures = append(failures, err)
		}
	}
	if len(remembered) > 0 && s.isCopied(region) {
		for _, copied := range remembered {
			copied.forget()
		}
	}
	return repeated, failures
}

// repeatUnanswered is for one in the outbox, which may have been in force until its region was restored.
func (s *session) repeatUnanswered(region *client.Client, signed *order.Signed) error {
	saved, err := s.save(signed)
	if err != nil {
		return err
	}
	kept := s.uncopied(signed, s.draftingTime(signed.Region).Time)
	if err := kept.write(); err != nil {
		saved.Close()
		return err
	}
	if err := saved.discard(); err != nil {
		return err
	}
	return s.signAfresh(region, kept)
}

// signAfresh is for an order that its region has forgotten, and will not take as it was signed.
func (s *session) signAfresh(region *client.Client, kept uncopiedOrder) error {
	forgotten := fmt.Sprintf("%s has forgotten this order: %s", s.regionName(kept.Region), s.describe(kept.Order))
	notices, err := region.Notices(s.patience())
	if err == nil {
		err = s.keepAmendments(notices...)
	}
	if err != nil {
		return failf("%s\nIts amendments could not be fetched: %v", forgotten, err)
	}
	if recovery, is := kept.Body.(order.Recover); is {
		if _, err := region.Payee(s.patience(), recovery.Account); client.CodeOf(err) == client.CodeNotFound {
			kept.forget()
			return failf("%s\nIt has forgotten that account too, so there is nothing to recover.", forgotten).hinting("open the member a new account")
		}
	}
	if order.NeedsSeveralRegistrars(kept.Body) {
		// The order stays until a recovery supersedes it, since a draft may lapse, or be voided by another restart.
		draft := draftFlags{Out: fmt.Sprintf("recover-%s.order", kept.ID)}
		if !s.isLiveDraft(draft.Out) {
			_ = durable.Remove(durable.Local, draft.Out) // If it stays, the write says so.
			if err := draft.write(s, kept.Region, replacesFlag{}.fillDraft(s, kept.Region, kept.Body)); err != nil {
				return err
			}
		}
		return failf("%s", forgotten).hinting("it is drafted again in %s, for two registrars to sign and submit before the fence is lifted. Submit it from here. If it is no longer needed, delete %s", draft.Out, kept.path)
	}
	by, err := s.signerOf(kept.Signed)
	if err != nil {
		return failf("%s\nIt could not be signed again: %v", forgotten, err).hinting("name a key that may give it with --as")
	}
	// The version that the order saw may be forgotten too, so only a later one shows that it is no longer wanted.
	if present, err := by.Seen(s.patience(), kept.Order); err != nil {
		return failf("%s\nIt did not say what has been ordered since: %v", forgotten, err)
	} else if !kept.Seen.IsZero() && present.Time() > kept.Seen.Time() {
		kept.forget()
		return s.report(fields{}, "%s\nIt is not given again, since it would undo an order of %s.", forgotten, when(present.Time()))
	}
	receipt, err := s.send(by, orderFlags{}, kept.Body) // It supersedes the one that was kept.
	if err != nil {
		f := failureOf(err)
		if f.Answer == client.Refused {
			kept.forget() // As when the key to be revoked was itself added after the backup.
		}
		f.Message = forgotten + "\n" + f.Message
		return f
	}
	return s.reportRepeated(kept, receipt)
}

// isLiveDraft reports whether a file holds an order that its region would still take.
func (s *session) isLiveDraft(path string) bool {
	text, _ := durable.ReadFile(path)
	draft, err := decodeOrder(text)
	if err != nil || s.charter.Region(draft.Region) == nil {
		return false
	}
	now := s.draftingTime(draft.Region)
	return draft.Generation >= s.charter.Region(draft.Region).Generation && now.Time <= draft.NotAfter && !draft.Era.EndedBefore(now.Era)
}

func (s *session) reportRepeated(kept uncopiedOrder, receipt client.Receipt) error {
	return s.report(receipt, "%s had forgotten this, and has carried it out again: %s", s.regionName(kept.Region), s.describe(kept.Order))
}
