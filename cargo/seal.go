package cargo

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

const (
	keyBytes       = 32
	tagBytes       = 16
	hintBytes      = 4
	wrapBytes      = hintBytes + 32 + keyBytes + tagBytes
	maxSealedBytes = 1 + charter.RegionSize*wrapBytes + maxMarkBytes + 1 + certificate.MaxSliceBytes + tagBytes
)

// ErrNotRecipient means that a parcel was sealed to none of a node's keys.
// Another node of the destination may be able to open it.
var ErrNotRecipient = errors.New("the parcel is sealed to other keys")

// Each key encrypts one message, so the nonce need not vary.
var zeroNonce [12]byte

// Seal returns a frame that holds an encoded slice, readable by each present
// node of its destination. Signer is a present node of the slice's source.
func Seal(network *charter.Charter, signer charter.NodeID, keys *charter.NodeKeys, slice []byte) ([]byte, error) {
	return SealBehind(certificate.Interval{}, network, signer, keys, Contents{Slice: slice})
}

// SealBehind is Seal for exports that are to wait for some of their pair's control, as [Label.Cancels].
// It leaves out what another region might not be able to read: that below level 3, and the marks below level 4.
func SealBehind(cancels certificate.Interval, network *charter.Charter, signer charter.NodeID, keys *charter.NodeKeys, contents Contents) ([]byte, error) {
	header, err := certificate.Peek(contents.Slice)
	if err != nil {
		return nil, fmt.Errorf("sealing a slice: %w", err)
	}
	if network.NetworkLevel() < charter.Level3 {
		cancels = certificate.Interval{}
	}
	if cancels.Empty() || network.NetworkLevel() < charter.GateMarkedParcels {
		contents.Cancelled = nil
	}
	return seal(network, signer, keys, Span{header.Checkpoint.Stream, header.Records}, cancels, contents.message())
}

func seal(network *charter.Charter, signer charter.NodeID, keys *charter.NodeKeys, span Span, cancels certificate.Interval, message []byte) ([]byte, error) {
	source, destination := network.Region(span.Stream.Source), network.Region(span.Stream.Destination)
	if source == nil || destination == nil || source.Node(signer) == nil {
		return nil, fmt.Errorf("sealing a slice: the charter has no node %d in region %d, or no region %d",
			signer, span.Stream.Source, span.Stream.Destination)
	}
	secret := keys.CheckpointSecret(source.Node(signer).CheckpointKey)
	if secret == nil {
		return nil, fmt.Errorf("sealing a slice: node %d lacks the checkpoint key that the charter names", signer)
	}
	parcel := Parcel{Label: Label{network.Network, span, network.Number, source.Epoch, signer, cancels}}
	var err error
	if parcel.sealed, err = Encrypt(destination.Nodes, parcel.context(), message); err != nil {
		return nil, fmt.Errorf("sealing a slice for %s: %w", destination.Name, err)
	}
	parcel.Digest = sha256.Sum256(parcel.sealed)
	parcel.signature = secret.Sign(parcel.signedBytes())
	return parcel.frame(), nil
}

// Encrypt returns the sealed part of a parcel, or of any other message that only some nodes may read. It proves no sender.
func Encrypt(to []charter.Node, context, message []byte) ([]byte, error) {
	var key [keyBytes]byte
	rand.Read(key[:])
	sealed := binary.AppendUvarint(nil, uint64(len(to)))
	for _, node := range to {
		wrapped, err := wrap(key[:], node.CargoKey, context)
		if err != nil {
			return nil, fmt.Errorf("node %d: %w", node.ID, err)
		}
		sealed = append(append(sealed, node.CargoKey[:hintBytes]...), wrapped...)
	}
	return contentCipher(key).Seal(sealed, zeroNonce[:], message, nil), nil
}

func wrap(key []byte, to charter.Key, context []byte) ([]byte, error) {
	public, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(to[:])
	if err != nil {
		return nil, err
	}
	return hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), context, key)
}

// Open returns the encoded slice in a parcel, given a node's cargo secrets. The
// slice is the one that the label names, and has yet to be verified.
func (p *Parcel) Open(secrets []*ecdh.PrivateKey) ([]byte, error) {
	contents, err := p.Contents(secrets)
	return contents.Slice, err
}

// Contents is Open for whoever is to import the slice.
func (p *Parcel) Contents(secrets []*ecdh.PrivateKey) (Contents, error) {
	message, err := p.decrypt(secrets)
	if err != nil {
		return Contents{}, err
	}
	contents, err := parseContents(message, p.Label)
	if err != nil {
		return Contents{}, fmt.Errorf("%w: %w", ErrForged, err)
	}
	header, err := certificate.Peek(contents.Slice)
	if errors.Is(err, certificate.ErrNewerFormat) {
		return Contents{}, ErrNewerFormat
	}
	if errors.Is(err, certificate.ErrOlderFormat) {
		return Contents{}, ErrOlderFormat
	}
	if err != nil || (Span{header.Checkpoint.Stream, header.Records}) != p.Span {
		return Contents{}, fmt.Errorf("%w: the contents are not what the label says", ErrForged)
	}
	return contents, nil
}

func (p *Parcel) decrypt(secrets []*ecdh.PrivateKey) ([]byte, error) {
	return Decrypt(p.sealed, charter.RegionSize, secrets, p.context())
}

// Decrypt opens what Encrypt sealed to at most so many nodes, given the cargo secrets of one.
func Decrypt(sealed []byte, nodes int, secrets []*ecdh.PrivateKey, context []byte) ([]byte, error) {
	r := wire.NewReader(sealed)
	wraps := r.Take(r.Count(nodes) * wrapBytes)
	ciphertext := r.Rest()
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrForged, err)
	}
	key, found := unwrap(wraps, secrets, context)
	if !found {
		return nil, ErrNotRecipient
	}
	message, err := contentCipher(key).Open(nil, zeroNonce[:], ciphertext, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrForged, err)
	}
	return message, nil
}

func unwrap(wraps []byte, secrets []*ecdh.PrivateKey, context []byte) (key [keyBytes]byte, found bool) {
	for wrapped := range slices.Chunk(wraps, wrapBytes) {
		for _, secret := range secrets {
			if !bytes.HasPrefix(secret.PublicKey().Bytes(), wrapped[:hintBytes]) {
				continue
			}
			private, err := hpke.NewDHKEMPrivateKey(secret)
			if err != nil {
				continue
			}
			if opened, err := hpke.Open(private, hpke.HKDFSHA256(), hpke.AES256GCM(), context, wrapped[hintBytes:]); err == nil {
				return [keyBytes]byte(opened), true
			}
		}
	}
	return key, false
}

func contentCipher(key [keyBytes]byte) cipher.AEAD {
	return must(cipher.NewGCM(must(aes.NewCipher(key[:]))))
}

// must is for constructors that fail only on arguments which are fixed here.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
