package outbox

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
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

func (b *Outbox) uncopied(signed *order.Signed, applied charter.Time) uncopiedOrder {
	return uncopiedOrder{signed, b.Path(uncopiedDir, fmt.Sprintf(uncopiedForm, applied, signed.ID.String()+".order")), applied}
}

func (kept uncopiedOrder) write() error {
	if err := durable.MakeDir(durable.Local, filepath.Dir(kept.path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(kept.path, office.EncodeOrder(kept.Signed), 0o600)
}

// keepUntilCopied is for an order that has just been applied.
func (b *Outbox) keepUntilCopied(region *client.Client, signed *order.Signed, receipt client.Receipt) {
	latest := b.uncopied(signed, receipt.Time)
	if signed.MayBeSignedAfresh() && !b.isCopied(region) {
		if err := latest.write(); err != nil {
			fmt.Fprintf(b.Stderr, "islandline: the order was applied, but could not be kept. If the region is restored from a backup, give it again: %v\n", err)
			return
		}
	}
	kept, _ := b.readUncopied()
	for _, earlier := range kept {
		if receipt.Replayed && earlier.Generation >= signed.Generation {
			continue // A replay may be the older of the two.
		}
		if loadsAgain(signed, earlier.Signed) {
			earlier.noteLoad()
		} else if earlier.path != latest.path && (takesPlaceOf(signed, earlier.Signed) || earlier.Region == signed.Region && receipt.Time-earlier.applied > charter.Time(uncopiedLife.Milliseconds())) {
			earlier.forget()
		}
	}
}

// IsUnconfirmed reports whether an order is in force, and failed only because the follower may lack it.
func IsUnconfirmed(err error) bool {
	return err != nil && failure.Of(err).Code == client.CodeNotCopied
}

// keepUnconfirmed moves an order out of the outbox once its region has said that it is in force, and is not copied.
func (b *Outbox) keepUnconfirmed(region *client.Client, saved savedOrder, problem *client.Problem) error {
	b.keepUntilCopied(region, saved.order, client.Receipt{Time: problem.Time, Replayed: true}) // It may be.
	_ = saved.Discard()                                                                        // One that stays is only sent again.
	f := failure.Of(problem)
	f.Message, f.ID = failure.Sentence(problem.Detail), saved.order.ID.String()
	return f.Hinting(`tell the operator of %s. Run "islandline resend" once the follower is back, or after a restore`, b.RegionName(saved.order.Region))
}

func (b *Outbox) isCopied(region *client.Client) bool {
	ctx, cancel := context.WithTimeout(b.Ctx, copiedPatience)
	defer cancel()
	answer, err := region.Copied(ctx)
	return err == nil && answer.Copied
}

// AwaitsFollower reports whether a region is known to be held up by its follower.
func (b *Outbox) AwaitsFollower(by *keyring.Actor) bool {
	ctx, cancel := context.WithTimeout(b.Ctx, copiedPatience)
	defer cancel()
	answer, err := by.Copied(ctx)
	return err == nil && answer.Awaited && !answer.Copied
}

// ConfirmCopied comes between a read, which never waits for the follower, and the word that a revocation, freeze
// or recovery was made before. It fails where the region would withhold that order's receipt. found is what was read.
func (b *Outbox) ConfirmCopied(by *keyring.Actor, found string) error {
	answer, err := by.Copied(b.Patience())
	if client.CodeOf(err) == client.CodeNotFound || err == nil && (answer.Copied || !answer.Awaited) {
		return nil // A node that lacks the route waits for no follower.
	}
	f := failure.Unknownf("%s, but the backup follower is not known to have that, so a restore of the region may undo it.", found)
	if err != nil {
		f.Message += fmt.Sprintf(" %s did not say: %s", by.Region.Name, failure.Cause(err))
		return f.Hinting("run this command again")
	}
	f.Code = client.CodeNotCopied
	return f.Hinting("tell the operator of %s, and run this command again once the follower is back", by.Region.Name)
}

func (kept uncopiedOrder) forget() {
	_ = durable.Remove(durable.Local, kept.path) // One that stays is only asked about again.
}

// readUncopied returns them oldest first.
func (b *Outbox) readUncopied() (kept []uncopiedOrder, failures []error) {
	names, _ := durable.Local.List(b.Path(uncopiedDir))
	slices.Sort(names)
	for _, name := range names {
		next := uncopiedOrder{path: b.Path(uncopiedDir, name)}
		if _, err := fmt.Sscanf(name, uncopiedForm, &next.applied, new(string)); err != nil || filepath.Ext(name) != ".order" || !durable.Exists(next.path) {
			continue
		}
		text, err := durable.ReadFile(next.path)
		if err == nil {
			next.Signed, err = office.DecodeOrder(text)
		}
		if err != nil {
			failures = append(failures, failure.Newf("%s held a revocation, freeze or recovery, and cannot be read: %v", next.path, err).
				Hinting("if the region has been restored since, give that order again; then delete the file"))
			continue
		}
		kept = append(kept, next)
	}
	return kept, failures
}
