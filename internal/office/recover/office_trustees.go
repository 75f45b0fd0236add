package recover

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/signing"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

const recoveryReason = "recovery from a backup"

// liftFence returns nil if it has taken a step.
func (r *Recoverer) liftFence(fence client.Fence) error {
	if fence.Generation > r.by.Region.Generation {
		return r.learnAmendments()
	}
	if r.flags.Old.Unaccounted && describe.StatedDestroyed(r.Charter, r.by.Region.ID, fence.Number) {
		return errStatedDestroyed()
	}
	bundleFor := func(generation uint32) string { return r.folder.Path("reopen-%d-g%d", fence.Number, generation) }
	generation := r.by.Region.Generation
	if fence.Generation == 0 && !r.restartedFor(fence) || fence.WaitSeconds > 0 && r.flags.Old.Destroyed && fence.Generation == generation || office.Exists(bundleFor(generation+1)) {
		generation++
	}
	path := bundleFor(generation)
	if !office.Exists(path) {
		return r.draftReopening(fence, generation, path)
	}
	signed, err := r.readSignedBundle(path, func(draft signing.Bundle) error {
		return cmp.Or(r.checkDraftedCaps(draft), r.checkDraftedOldMachines(draft))
	})
	if err != nil {
		return err
	}
	if fence.Generation < generation {
		return r.restart(signed.Amendments)
	}
	if fence.WaitSeconds > 0 {
		return needf("waiting", "%s\nThe old machines could still start and spend, so the region must run for about %v more. Then run this with --reopen.\n"+
			"Once they are accounted for, run this with --destroyed, and the trustees can sign that.", askRegistrars, roundUp(fence.WaitSeconds))
	}
	if !r.flags.Reopen {
		return need{stage: "registrars", next: askRegistrars + "\nThen run this with --reopen.", lacksFlag: true}
	}
	if err := r.submitDraft(path, signed.Order); err != nil {
		return err
	}
	return r.announce("reopened", "The fence is lifted, and members of %s can pay. Payments to and from each other region wait for its corrections.", r.by.Region.Name)
}

const askRegistrars = `have each registrar run "islandline resend", as must a treasurer who has suspended an officer, and ask members to open their wallets. The backup may have forgotten a revocation, freeze or recovery, and until that is given again a stolen key works.`

func roundUp(seconds int64) time.Duration {
	return (time.Duration(seconds+59) * time.Second).Truncate(time.Minute)
}

// restartedFor reports whether the office's charter has an amendment for a fence, though the region may not.
func (r *Recoverer) restartedFor(fence client.Fence) bool {
	for restore := range r.Charter.Restores(r.by.Region.ID) {
		return restore.Fence == fence.Number
	}
	return false
}

// restart also gives the region any earlier amendment that it lacks. Those that it has may be of another branch, since mended.
// The newest always goes, so that a rival to it is reported.
func (r *Recoverer) restart(amendments [][]byte) error {
	if err := r.adopt(amendments...); err != nil {
		return err
	}
	held, err := r.by.HeldCharter(r.Patience())
	if err != nil {
		return err
	}
	for _, amendment := range r.Papers.Amendments[min(held.Amendments, max(r.Charter.Number, 1)-1):] {
		if err := r.by.PostNotice(r.Patience(), amendment); err != nil {
			return err
		}
	}
	if err := r.letters.RequestConfirmations(r.by.Region.ID, true); err != nil {
		return err
	}
	return r.announce("restarted", "%s has the trustees' amendment, and its couriers will carry it on.", r.by.Region.Name)
}

// draftReopening puts in one file all that the trustees must sign before members can pay.
func (r *Recoverer) draftReopening(fence client.Fence, generation uint32, path string) error {
	// A statement that came later would restart the region again, and void what had been drafted meanwhile.
	if r.flags.Old == (OldMachines{}) && !describe.StatedDestroyed(r.Charter, r.by.Region.ID, fence.Number) {
		return need{stage: "old_machines", next: signing.AskForOldMachines(r.Charter, r.by.Region.ID), lacksFlag: true}
	}
	var bundle []byte
	amended := r.Charter
	if generation > r.by.Region.Generation {
		if err := r.learnAmendments(); err != nil || r.by.Region.Generation >= generation {
			return err
		}
		entry := *r.by.Region
		entry.Generation = generation
		restart := r.Charter.Next(charter.Amendment{Reason: recoveryReason, Region: &entry, Fence: fence.Number, Destroyed: r.flags.Old.Destroyed})
		next, err := r.Charter.Preview(restart)
		if err != nil {
			return err
		}
		amended, bundle = next, restart.Draft()
	}
	lift := order.Reconcile{Fence: fence.Number, Reason: recoveryReason}
	if err := cmp.Or(r.flags.Old.State(amended, r.by.Region.ID, &lift), StateCaps(r.Office, &lift, r.by.Region, r.flags.Cap)); err != nil {
		return err
	}
	unsigned, err := r.outbox.Draft(r.by.Region.ID, lift)
	if err != nil {
		return err
	}
	later := unsigned.Order
	later.Generation = generation
	if unsigned, err = later.With(); err != nil {
		return err
	}
	return signing.CreateDraft(path, append(bundle, office.EncodeOrder(unsigned)...))
}

// readSignedBundle needs the trustees unless a quorum has signed the file. It refuses one that does not fit this run's inputs.
func (r *Recoverer) readSignedBundle(path string, fits func(signing.Bundle) error) (signing.Bundle, error) {
	document, err := home.ReadDocument(path)
	if err != nil {
		return signing.Bundle{}, err
	}
	read, err := signing.ParseBundle(document)
	if err == nil {
		if err := fits(read); err != nil {
			return read, failure.Newf("%s must not be signed or used: %v", path, err).Hinting("delete it and every copy of it, and run this again")
		}
	}
	signed := err == nil && (read.Order == nil || len(read.Order.Signers) >= r.Charter.Trustees.Quorum)
	amended, caveat := r.Charter, ""
	for _, document := range read.Amendments {
		next, refused := amended.Amend(document)
		amendment, _ := charter.ReadAmendment(document)
		switch {
		case refused == nil:
			amended = next
		case errors.Is(refused, charter.ErrAlreadyAmended):
		case amendment.Number <= r.Charter.Number:
			err = errors.New("another amendment has taken its number")
		default:
			signed = false
		}
		if r.flags.Old.Destroyed && amendment.Fence != 0 && !amendment.Destroyed {
			caveat = "\nIt does NOT state that the old machines are destroyed. If nobody has signed it, delete it, and run this again."
		}
	}
	if err != nil {
		return read, failure.Newf("%s is of no use: %v", path, err).Hinting("put back a sound copy, or delete it and run this again")
	} else if !signed {
		return read, needf("trustees", "have %d trustees each run these, and bring the file back:\n  islandline charter --from %s\n  islandline sign %s%s",
			r.Charter.Trustees.Quorum, r.folder.Path("charter"), path, caveat)
	}
	return read, nil
}

// submitDraft renames a file whose order can never be carried out, so that the next run drafts another.
func (r *Recoverer) submitDraft(path string, signed *order.Signed) error {
	if signed == nil {
		return failure.Newf("%s has lost its order", path).Hinting("put back a sound copy, or delete it and run this again")
	}
	_, err := r.outbox.Deliver(r.by.Client, signed, true)
	if err == nil {
		return nil
	}
	if failed := failure.Of(err); failed.Answer == client.Refused || failed.Code == client.CodeBeforeRestore {
		failed.Message = fmt.Sprintf("%s: %s", path, failed.Message)
		return errors.Join(failed.Hinting("run this again, and it is drafted afresh"), durable.Rename(durable.Local, path, path+".refused"))
	}
	return err
}

// nameNewNodes has the trustees put each new home in the place of a lost one. Those
// nodes cannot meet until then, so this takes a signing of its own.
func (r *Recoverer) nameNewNodes(notes MachineNotes) error {
	var numbers, uncertified []string
	var drafts []byte
	amended := r.Charter
	for _, id := range slices.Sorted(maps.Keys(notes)) {
		if notes[id].Replaces == 0 {
			continue
		}
		stem := r.folder.Path("%s/%d", r.by.Region.Name, id)
		if !office.Exists(stem + ".crt") {
			uncertified = append(uncertified, stem+".card")
		}
		if r.Charter.LastEntry(r.by.Region.ID, id) != nil {
			continue
		}
		amendment, err := replacement(amended, r.by.Region.ID, notes[id].Replaces, stem+".card")
		if err == nil {
			amended, err = amended.Preview(amendment)
		}
		if err != nil {
			return failure.Newf("node %d cannot take the place of node %d: %v", id, notes[id].Replaces, err).Hinting("run this again on its machine, with the right --replaces")
		}
		numbers, drafts = append(numbers, fmt.Sprint(id)), append(drafts, amendment.Draft()...)
	}
	var secretary error
	if len(uncertified) > 0 {
		secretary = needf("secretary", "have the secretary run:\n  islandline init certificate --authority DIR %s", strings.Join(uncertified, " "))
	}
	if len(numbers) == 0 {
		return secretary
	}
	path := r.folder.Path("new-nodes-%s", strings.Join(numbers, "-"))
	if !office.Exists(path) {
		if err := signing.CreateDraft(path, drafts); err != nil {
			return err
		}
	}
	signed, err := r.readSignedBundle(path, proposes(drafts))
	if needed, waits := errors.AsType[need](err); waits && secretary != nil {
		return needf(needed.stage, "%s\nAlso %s", needed.next, secretary)
	} else if err != nil {
		return err
	}
	return cmp.Or(r.adopt(signed.Amendments...), secretary)
}

func replacement(held *charter.Charter, region charter.RegionID, leaver charter.NodeID, cardPath string) (charter.Amendment, error) {
	card, err := home.ReadCard(cardPath)
	entry := *held.Region(region)
	entry.Nodes = append(slices.DeleteFunc(slices.Clone(entry.Nodes), func(node charter.Node) bool { return node.ID == leaver }), card.Node)
	slices.SortFunc(entry.Nodes, func(a, b charter.Node) int { return cmp.Compare(a.ID, b.ID) })
	if err == nil {
		err = home.CheckAddresses(&entry, held.Regions)
	}
	return held.Next(charter.Amendment{Reason: recoveryReason, Region: &entry}), err
}
