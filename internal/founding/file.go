package founding

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

const (
	issueLabel       = "ISLANDLINE FIRST ISSUE"
	certificateLabel = "CERTIFICATE"
)

// A File is all that a founding sends to the trustees, and then to every region. It holds no secret.
// It is written as the charter's document, and then a PEM block for each of the rest.
// Each part has its own signatures, so none rests on the others having come unchanged.
type File struct {
	Document []byte
	// Charter is what Document says, signed or not.
	Charter *charter.Charter
	// Issues has at most one order for each region, which is its first.
	Issues []*order.Signed
	// Certificates are those of the nodes' APIs, in PEM.
	Certificates [][]byte
}

var firstBlock = []byte("\n-----BEGIN ")

// IsFile tells such a file from a plain charter, and from any other document.
func IsFile(text []byte) bool {
	return charter.IsDocument(text) && !charter.IsAmendment(text) && bytes.Contains(text, firstBlock)
}

// Parse checks that a file's orders are first issues under its charter. It checks no signature.
func Parse(text []byte) (_ *File, err error) {
	end := bytes.Index(text, firstBlock) + 1
	f := &File{Document: text[:end]}
	if f.Charter, err = charter.Read(f.Document); err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text[end:]); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == certificateLabel {
			f.Certificates = append(f.Certificates, pem.EncodeToMemory(block))
		} else if err := f.addIssue(block.Bytes); err != nil {
			return nil, err
		}
	}
	// The decoder passes over a damaged block, and a file that was cut short has lost certificates.
	if !bytes.Equal(f.Bytes(), text) || len(f.Certificates) != machinesOf(f.Charter) {
		return nil, errors.New("the founding file is damaged or cut short. A mail program may wrap its lines, so send it as an attachment")
	}
	return f, nil
}

func (f *File) addIssue(encoded []byte) error {
	signed, err := order.Parse(encoded)
	if err != nil {
		return err
	}
	issue, _ := signed.Body.(order.Issue)
	if issue.Number != 1 || signed.Network != f.Charter.Network || f.Charter.Region(signed.Region) == nil || f.IssueOf(signed.Region) != nil {
		return errors.New("a founding file may hold one first issue for each of its regions, and no other order")
	}
	if signed.NotAfter == 0 || signed.Generation != 0 || issue.Amount > charter.MaxAmount-f.Supply() {
		return errors.New("a first issue must expire, be for its region's first generation, and be of an amount that can be counted")
	}
	f.Issues = append(f.Issues, signed)
	return nil
}

// Supply returns the sum of the first issues.
func (f *File) Supply() (sum charter.Amount) {
	for _, signed := range f.Issues {
		sum += signed.Body.(order.Issue).Amount
	}
	return sum
}

// IssueOf returns a region's first issue, or nil.
func (f *File) IssueOf(region charter.RegionID) *order.Signed {
	if at := slices.IndexFunc(f.Issues, func(signed *order.Signed) bool { return signed.Region == region }); at >= 0 {
		return f.Issues[at]
	}
	return nil
}

// SupplyOf returns the amount of a region's first issue, or zero.
func (f *File) SupplyOf(region charter.RegionID) charter.Amount {
	if signed := f.IssueOf(region); signed != nil {
		return signed.Body.(order.Issue).Amount
	}
	return 0
}

// Sign adds a trustee's signature to the charter, and to every issue.
func (f *File) Sign(trustee *charter.Secret) (err error) {
	for _, signed := range f.Issues {
		signed.Countersign(trustee)
	}
	f.Document, err = charter.Sign(f.Document, trustee)
	return err
}

func (f *File) Bytes() []byte {
	text := slices.Clone(f.Document)
	for _, signed := range f.Issues {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: issueLabel, Bytes: signed.Bytes()})...)
	}
	return append(text, slices.Concat(f.Certificates...)...)
}

// CheckCode stands for a region's name, addresses and keys, in 128 bits that can be read out on a telephone.
// The region works it out from its own cards, so it leaves out what only the secretary knows.
func CheckCode(region charter.Region) string {
	region.ID, region.Hostname = 0, ""
	for _, keys := range []*[]charter.Key{&region.Registrars, &region.Treasurers, &region.Operators} {
		*keys = slices.SortedFunc(slices.Values(*keys), func(a, b charter.Key) int { return bytes.Compare(a[:], b[:]) })
	}
	entry, err := json.Marshal(region)
	if err != nil {
		panic(err) // Every field of a region can be marshalled.
	}
	sum := sha256.Sum256(append([]byte("islandline check code v1\n"), entry...))
	var groups []string
	for pair := range slices.Chunk(sum[:16], 2) {
		groups = append(groups, fmt.Sprintf("%x", pair))
	}
	return strings.Join(groups, " ")
}

func machinesOf(c *charter.Charter) (count int) {
	for _, region := range c.Regions {
		count += len(region.Machines())
	}
	return count
}
