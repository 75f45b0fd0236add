package outbox

import (
	"fmt"
	"os"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

// A Repeater sends again the orders that had no answer, or that a restore has made their region forget.
type Repeater struct {
	*Outbox
	// Report tells of one that has been dealt with, and then calls [Outbox.ForgetReported].
	Report func(value any, format string, args ...any) error
	// Redraft writes a draft of one that takes several signers.
	Redraft func(path string, region charter.RegionID, body order.Body) error
}

// RepeatUncopied gives again each order that its region has forgotten, and lets go of those that are now copied.
func (r *Repeater) RepeatUncopied() (repeated int, failures []error) {
	kept, failures := r.readUncopied()
	for len(kept) > 0 {
		id := kept[0].Region
		ofRegion := func(o uncopiedOrder) bool { return o.Region == id }
		own := slices.DeleteFunc(slices.Clone(kept), func(o uncopiedOrder) bool { return !ofRegion(o) })
		count, failed := r.repeatIn(id, own)
		repeated, failures, kept = repeated+count, append(failures, failed...), slices.DeleteFunc(kept, ofRegion)
	}
	return repeated, failures
}

func (r *Repeater) repeatIn(id charter.RegionID, kept []uncopiedOrder) (repeated int, failures []error) {
	region, err := r.Connect(id)
	if err != nil {
		return 0, []error{err}
	}
	var remembered []uncopiedOrder
	for _, next := range kept {
		receipt, err := r.submit(region, next.Signed)
		switch code := client.CodeOf(err); {
		case err == nil && receipt.Time == next.applied:
			remembered = append(remembered, next)
			continue
		case err == nil:
			r.keepUntilCopied(region, next.Signed, receipt)
			next.forget()
			err = r.reportRepeated(next, receipt)
		case code == client.CodeBeforeRestore || code == client.CodeExpired || code == client.CodeSuperseded && !next.Seen.IsZero():
			err = r.signAfresh(region, next)
		default:
			f := failure.Of(err)
			f.Message = fmt.Sprintf("%s did not confirm that it remembers this order, which stays in %s: %s\n%s", r.RegionName(id), next.path, r.describe.Order(next.Order), f.Message)
			if failures = append(failures, f); !client.Declined(err) && code != client.CodeNotCopied {
				return repeated, failures // The others would wait as long.
			}
			continue
		}
		if repeated++; err != nil {
			failures = append(failures, err)
		}
	}
	if len(remembered) > 0 && r.isCopied(region) {
		for _, copied := range remembered {
			copied.forget()
		}
	}
	return repeated, failures
}

// repeatUnanswered is for one in the outbox, which may have been in force until its region was restored.
func (r *Repeater) repeatUnanswered(region *client.Client, signed *order.Signed) error {
	saved, err := r.Save(signed)
	if err != nil {
		return err
	}
	given := r.DraftingTime(signed.Region).Time
	if info, err := saved.Stat(); err == nil && signed.Body.Kind() == order.KindSendHome {
		given = min(given, charter.Time(info.ModTime().UnixMilli())) // It must not take what was loaded in between.
	}
	kept := r.uncopied(signed, given)
	if err := kept.write(); err != nil {
		saved.Close()
		return err
	}
	if err := saved.Discard(); err != nil {
		return err
	}
	return r.signAfresh(region, kept)
}

// signAfresh is for an order that its region has forgotten, and will not take as it was signed.
func (r *Repeater) signAfresh(region *client.Client, kept uncopiedOrder) error {
	forgotten := fmt.Sprintf("%s has forgotten this order: %s", r.RegionName(kept.Region), r.describe.Order(kept.Order))
	notices, err := region.Notices(r.Patience())
	if err == nil {
		err = r.KeepAmendments(notices...)
	}
	if err != nil {
		return failure.Newf("%s\nIts amendments could not be fetched: %v", forgotten, err)
	}
	if recovery, is := kept.Body.(order.Recover); is {
		if _, err := region.Payee(r.Patience(), recovery.Account); client.CodeOf(err) == client.CodeNotFound {
			kept.forget()
			return failure.Newf("%s\nIt has forgotten that account too, so there is nothing to recover.", forgotten).Hinting("open the member a new account")
		}
	}
	if order.NeedsSeveralRegistrars(kept.Body) {
		// The order stays until a recovery supersedes it, since a draft may lapse, or be voided by another restart.
		draft := fmt.Sprintf("recover-%s.order", kept.ID)
		if !r.isLiveDraft(draft) {
			_ = durable.Remove(durable.Local, draft) // If it stays, the write says so.
			if err := r.Redraft(draft, kept.Region, kept.Body); err != nil {
				return err
			}
		}
		return failure.Newf("%s", forgotten).Hinting("it is drafted again in %s, for two registrars to sign and submit before the fence is lifted. Submit it from here. If it is no longer needed, delete %s", draft, kept.path)
	}
	by, err := r.keys.SignerOf(kept.Signed)
	if err != nil {
		return failure.Newf("%s\nIt could not be signed again: %v", forgotten, err).Hinting("name a key that may give it with --as")
	}
	if recall, is := kept.Body.(order.SendHome); is {
		return r.recallAfresh(by, kept, recall, forgotten)
	}
	// The version that the order saw may be forgotten too, so only a later one shows that it is no longer wanted.
	if present, err := by.Seen(r.Patience(), kept.Order); err != nil {
		return failure.Newf("%s\nIt did not say what has been ordered since: %v", forgotten, err)
	} else if !kept.Seen.IsZero() && present.Time() > kept.Seen.Time() {
		kept.forget()
		return r.Report(struct{}{}, "%s\nIt is not given again, since it would undo an order of %s.", forgotten, describe.When(present.Time()))
	}
	receipt, err := r.Send(by, Flags{}, kept.Body) // It supersedes the one that was kept.
	if err != nil {
		f := failure.Of(err)
		if f.Answer == client.Refused {
			kept.forget() // As when the key to be revoked was itself added after the backup.
		}
		f.Message = forgotten + "\n" + f.Message
		return f
	}
	return r.reportRepeated(kept, receipt)
}

// isLiveDraft reports whether a file holds an order that its region would still take.
func (r *Repeater) isLiveDraft(path string) bool {
	text, _ := durable.ReadFile(path)
	draft, err := office.DecodeOrder(text)
	if err != nil || r.Charter.Region(draft.Region) == nil {
		return false
	}
	now := r.DraftingTime(draft.Region)
	return draft.Generation >= r.Charter.Region(draft.Region).Generation && now.Time <= draft.NotAfter && !draft.Era.EndedBefore(now.Era)
}

func (r *Repeater) reportRepeated(kept uncopiedOrder, receipt client.Receipt) error {
	return r.Report(receipt, "%s had forgotten this, and has carried it out again: %s%s", r.RegionName(kept.Region), r.describe.Order(kept.Order), stillServes(kept.Body, receipt))
}

// stillServes keeps one officer's request from being taken for a suspension.
func stillServes(body order.Body, receipt client.Receipt) string {
	if body.Kind() != order.KindSuspend || receipt.Suspension != 0 {
		return ""
	}
	return "\nThat did NOT suspend the key. Within a day, another officer must run \"islandline resend\" or \"islandline officer suspend\"."
}

// InTurn puts the oldest first, by the dates of the orders' files, since an id that was given says nothing of its age.
// But of those about one setting it puts the newest first: only the first to arrive is carried out.
func (r *Repeater) InTurn(saved []*order.Signed) []*order.Signed {
	savedAt := map[*order.Signed]time.Time{}
	for _, signed := range saved {
		if info, err := os.Stat(r.SavedPath(signed)); err == nil {
			savedAt[signed] = info.ModTime()
		}
	}
	turns := slices.SortedStableFunc(slices.Values(saved), func(a, b *order.Signed) int { return savedAt[a].Compare(savedAt[b]) })
	for i := range turns {
		for j := i + 1; j < len(turns); j++ {
			if overwrites(turns[j], turns[i]) {
				turns[i], turns[j] = turns[j], turns[i]
			}
		}
	}
	return turns
}

// Resend learns the answer to one abandoned order, and reports it.
func (r *Repeater) Resend(signed *order.Signed) error {
	region, err := r.Connect(signed.Region)
	if err != nil {
		return failure.Unknownf("%v", err)
	}
	var receipt client.Receipt
	switch {
	case r.mightUndo(signed):
		receipt, err = r.callOff(signed, "undo a later order")
	case r.mightPayAgain(signed):
		receipt, err = r.callOff(signed, "repeat what a payroll has paid since")
	default:
		receipt, err = r.Deliver(region, signed, true)
	}
	if err != nil && failure.Of(err).Code == client.CodeBeforeRestore && signed.MayBeSignedAfresh() {
		return r.repeatUnanswered(region, signed)
	} else if err != nil && failure.Of(err).Unexplained {
		return mayBeItsOwnRetry(signed)
	} else if err != nil {
		return err
	}
	return r.Report(receipt, "Applied once, at %s: %s%s", describe.When(receipt.Time), r.describe.Order(signed.Order), stillServes(signed.Body, receipt))
}
