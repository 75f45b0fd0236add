package recover

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"filippo.io/age"
	"filippo.io/age/agessh"
	"golang.org/x/crypto/ssh"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/drive"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// Letters are the confirmations, and the requests for them, that an office keeps and sends by boat.
type Letters struct {
	*office.Office
	keys *keyring.Keyring
}

// NewLetters reads nothing yet.
func NewLetters(o *office.Office, keys *keyring.Keyring) *Letters {
	return &Letters{Office: o, keys: keys}
}

// From the switch on, confirmations travel with the boats. A region that has corrections to make puts a
// *request* on each drive, which holds only a date. Any office that has seen one answers it at each load:
//
//	confirmation = generation of the pair:4 time of its source:8 pages
//
// That is encrypted with age to the operators of the region that asked. An office keeps both kinds in "letters/".
const (
	lettersDir        = "letters"
	requestForm       = "request-%03d"
	confirmationForm  = "to-%03d-from-%03d"
	letterHeaderBytes = 12
	// requestLife outlasts a round of the boats. Each round of corrections renews the request.
	requestLife = 45 * 24 * time.Hour
)

func (l *Letters) letterPath(form string, regions ...any) string {
	return l.Path(lettersDir, fmt.Sprintf(form, regions...))
}

func (l *Letters) keepLetter(path string, write func(io.Writer) error) error {
	if err := durable.MakeDir(durable.Local, l.Path(lettersDir), 0o700); err != nil {
		return err
	}
	return durable.StreamFile(path, 0o600, write)
}

func writeDate(date time.Time) func(io.Writer) error {
	return func(to io.Writer) error { return binary.Write(to, binary.BigEndian, date.Unix()) }
}

// readRequest returns the zero time unless there is one, and it is current.
func readRequest(letter io.ReadCloser, err error) time.Time {
	var seconds int64
	if err != nil {
		return time.Time{}
	}
	defer letter.Close()
	if binary.Read(letter, binary.BigEndian, &seconds) != nil || time.Since(time.Unix(seconds, 0)).Abs() > requestLife {
		return time.Time{}
	}
	return time.Unix(seconds, 0)
}

// RequestConfirmations has this office's drives ask for them, or cease to.
func (l *Letters) RequestConfirmations(region charter.RegionID, wanted bool) error {
	path := l.letterPath(requestForm, region)
	if wanted {
		return l.keepLetter(path, writeDate(time.Now()))
	} else if !office.Exists(path) {
		return nil
	}
	return durable.Remove(durable.Local, path)
}

// LoadLetters and unloadLetters only mention a failure, since no payment waits for a letter.
func (l *Letters) LoadLetters(onto *drive.Drive, officer *keyring.Actor) {
	for _, region := range l.Charter.Regions {
		date := readRequest(os.Open(l.letterPath(requestForm, region.ID)))
		if date.IsZero() {
			continue
		}
		err := onto.PutLetter(fmt.Sprintf(requestForm, region.ID), writeDate(date))
		if err == nil && region.ID != officer.Region.ID {
			if err = l.loadConfirmation(onto, officer, region.ID); err == nil {
				fmt.Fprintf(l.Stderr, "The drive has the confirmation that %s asked for.\n", region.Name)
			}
		}
		if err != nil {
			fmt.Fprintf(l.Stderr, "islandline: %s has corrections to make, and the drive has nothing for those: %s\n", region.Name, describe.Harmless(failure.Cause(err)))
		}
	}
}

// updateCharter comes before any confirmation is written or read, since the drive that has one may have brought new keys.
func (l *Letters) updateCharter(officer *keyring.Actor) error {
	notices, err := officer.Notices(l.Patience())
	if err != nil {
		return err
	}
	return l.KeepAmendments(notices...)
}

func (l *Letters) loadConfirmation(onto *drive.Drive, officer *keyring.Actor, asker charter.RegionID) error {
	if err := l.updateCharter(officer); err != nil {
		return err
	}
	current := *officer
	current.Region = l.Charter.Region(officer.Region.ID)
	var recipients []age.Recipient
	for _, key := range l.Charter.Region(asker).Operators {
		public, err := ssh.NewPublicKey(ed25519.PublicKey(key[:]))
		if err != nil {
			return err
		}
		//lint:ignore SA1019 The charter has only Ed25519 keys for operators, and cargo is no more post-quantum than this.
		recipient, err := agessh.NewEd25519Recipient(public)
		if err != nil {
			return err
		}
		recipients = append(recipients, recipient)
	}
	return onto.PutLetter(fmt.Sprintf(confirmationForm, asker, officer.Region.ID), func(file io.Writer) error {
		plain, err := age.Encrypt(file, recipients...)
		if err != nil {
			return err
		}
		return errors.Join(l.writeConfirmation(plain, &current, asker, current.Confirmation), plain.Close())
	})
}

// writeConfirmation writes what one region says of its trade with another, with the header that dates it.
func (l *Letters) writeConfirmation(to io.Writer, of *keyring.Actor, peer charter.RegionID, fetch pageFetcher) error {
	now, err := of.Time(l.Patience())
	if err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint32(nil, of.Region.Generation+l.Charter.Region(peer).Generation)
	if _, err := to.Write(binary.BigEndian.AppendUint64(header, uint64(now.Time))); err != nil {
		return err
	}
	for _, outward := range []bool{true, false} {
		if err := l.FetchConfirmation(to, of, fetch, peer, outward, new(Tally)); err != nil {
			return err
		}
	}
	return nil
}

func (l *Letters) UnloadLetters(from *drive.Drive, officer *keyring.Actor) {
	for _, region := range l.Charter.Regions {
		if region.ID == officer.Region.ID {
			continue
		}
		var err error
		path := l.letterPath(requestForm, region.ID)
		if date := readRequest(from.OpenLetter(fmt.Sprintf(requestForm, region.ID))); date.After(readRequest(os.Open(path))) {
			err = l.keepLetter(path, writeDate(date))
		}
		switch err := errors.Join(err, l.unloadConfirmation(from, officer, region.ID)); {
		case err == nil:
			fmt.Fprintf(l.Stderr, "The drive brought the confirmation of %s.\n", region.Name)
		case !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errOlderLetter):
			fmt.Fprintf(l.Stderr, "islandline: a letter from %s was not taken: %s\n", region.Name, describe.Harmless(err.Error()))
		}
	}
}

var errOlderLetter = errors.New("the office has a newer one")

// unloadConfirmation keeps one only if it is whole, and newer than the last.
func (l *Letters) unloadConfirmation(from *drive.Drive, officer *keyring.Actor, source charter.RegionID) error {
	letter, err := from.OpenLetter(fmt.Sprintf(confirmationForm, officer.Region.ID, source))
	if err != nil {
		return err
	}
	defer letter.Close()
	identity, err := agessh.NewEd25519Identity(officer.Key.Secret.Private())
	if err != nil {
		return err
	}
	plain, err := age.Decrypt(letter, identity)
	if err != nil {
		return err
	}
	path := l.letterPath(confirmationForm, officer.Region.ID, source)
	arriving := path + ".arriving"
	defer os.Remove(arriving)
	if err := l.keepLetter(arriving, func(to io.Writer) error { _, err := io.Copy(to, plain); return err }); err != nil {
		return err
	}
	outdated := l.updateCharter(officer) // The charter that is held may do.
	date, err := l.addLetter(new(recovery.Confirmations), arriving)
	if err != nil && outdated != nil {
		return fmt.Errorf("%w. This office's charter may be old, so unload the drive again: %s", err, failure.Cause(outdated))
	} else if err != nil {
		return err
	}
	if last, err := l.addLetter(new(recovery.Confirmations), path); err == nil && last >= date {
		return errOlderLetter
	}
	return durable.Rename(durable.Local, arriving, path)
}

// addLetter verifies a kept confirmation, and returns its header, which sorts by age.
func (l *Letters) addLetter(held *recovery.Confirmations, path string) (date string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	l.AtClose(func() { file.Close() })
	header := make([]byte, letterHeaderBytes)
	if _, err := io.ReadFull(file, header); err != nil {
		return "", err
	}
	return string(header), held.AddFile(l.Charter, io.NewSectionReader(file, letterHeaderBytes, 1<<62))
}
