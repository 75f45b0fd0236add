package certificate

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"golang.org/x/mod/sumdb/note"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A Checkpoint is a source's word for the first Size records of a stream.
type Checkpoint struct {
	Network charter.NetworkID
	Stream  Stream
	Epoch   uint32 // of the source's keys
	Head
	Outages Outages
}

// outagesFollow is added to the kind of a checkpoint that lists any.
const outagesFollow = 2

// Text implements [Note].
func (c Checkpoint) Text() []byte {
	root := base64.StdEncoding.EncodeToString(c.Root[:])
	text := fmt.Appendf(nil, "islandline/%s/%s\n%d\n%s\nepoch %d\n", c.Network, c.Stream, c.Size, root, c.Epoch)
	if c.Outages != "" {
		text = fmt.Appendf(text, "outages %s\n", base64.StdEncoding.EncodeToString([]byte(c.Outages)))
	}
	return text
}

func (c Checkpoint) author() author { return author{c.Network, c.Stream.Source, c.Epoch} }

// AppendBinary appends the compact form of the checkpoint. It never fails.
func (c Checkpoint) AppendBinary(b []byte) ([]byte, error) { return c.append(b), nil }

// UnmarshalBinary reads what AppendBinary wrote.
func (c *Checkpoint) UnmarshalBinary(b []byte) error {
	r := wire.NewReader(b)
	*c = readCheckpoint(r)
	return r.Close()
}

func (c Checkpoint) append(b []byte) []byte {
	kind := uint64(c.Stream.Kind)
	if c.Outages != "" {
		kind |= outagesFollow
	}
	b = appendNumbers(c.author().append(b), uint64(c.Stream.Destination), kind)
	return append(c.Head.append(b), c.Outages...)
}

func readCheckpoint(r *wire.Reader) Checkpoint {
	by := readAuthor(r)
	destination := readRegion(r)
	kind := readAtMost(r, outagesFollow|uint64(Controls), "a stream kind")
	c := Checkpoint{Network: by.network, Stream: Stream{by.region, destination, Kind(kind &^ outagesFollow)}, Epoch: by.epoch, Head: readHead(r)}
	if kind&outagesFollow != 0 {
		c.Outages = LastOutages(readOutages(r, c.Size))
	}
	if c.Stream.Source == c.Stream.Destination {
		r.Fail("a stream from a region to itself")
	}
	return c
}

// A SignedCheckpoint is a checkpoint and the signatures offered for it. Only
// [Verifier.Checkpoint] says whether they are good.
type SignedCheckpoint struct {
	Checkpoint
	Quorum Quorum
}

// AppendBinary appends the form that slices carry. It never fails.
func (s SignedCheckpoint) AppendBinary(b []byte) ([]byte, error) { return s.append(b), nil }

// UnmarshalBinary reads what AppendBinary wrote.
func (s *SignedCheckpoint) UnmarshalBinary(b []byte) error {
	r := wire.NewReader(b)
	*s = readSignedCheckpoint(r)
	return r.Close()
}

func (s SignedCheckpoint) append(b []byte) []byte { return s.Quorum.append(s.Checkpoint.append(b)) }

func readSignedCheckpoint(r *wire.Reader) SignedCheckpoint {
	return SignedCheckpoint{readCheckpoint(r), readQuorum(r)}
}

// Note spells out the same text and signatures as a C2SP signed note, for the
// tools of transparency logs. A node's key is named "islandline/REGION/NODE".
func (s SignedCheckpoint) Note(c *charter.Charter) ([]byte, error) {
	keys, err := s.Quorum.keys(c, s.author())
	if err != nil {
		return nil, err
	}
	signed := &note.Note{Text: string(s.Text())}
	for i, signature := range s.Quorum {
		name := fmt.Sprintf("islandline/%d/%d", s.Stream.Source, signature.Node)
		id := keys[i].NoteVerifier(name).KeyHash()
		line := append(binary.BigEndian.AppendUint32(nil, id), signature.Bytes[:]...)
		signed.Sigs = append(signed.Sigs, note.Signature{Name: name, Hash: id, Base64: base64.StdEncoding.EncodeToString(line)})
	}
	return note.Sign(signed)
}
