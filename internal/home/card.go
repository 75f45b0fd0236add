package home

import (
	"crypto/x509"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// A Card is all that leaves a new node: its entry for the charter, and the key
// for the authority to certify.
type Card struct {
	Region string       `json:"region"`
	Node   charter.Node `json:"node"`
	APIKey []byte       `json:"api_key"` // PKIX
	Site   string       `json:"site,omitempty"`
}

// Card returns the card for the node's newest keys.
func (h *Home) Card() (Card, error) {
	key, err := readCertificateKey(h.path(apiKeyFile))
	if err != nil {
		return Card{}, err
	}
	card := Card{Region: h.Config.Region, Site: h.Config.Site, Node: h.Keys.Public(h.Config.Node)}
	card.Node.API, card.Node.Peer, card.Node.Link = h.Config.Public.API, h.Config.Public.Peer, h.Config.Public.Link
	card.APIKey, err = x509.MarshalPKIXPublicKey(key.Public())
	return card, err
}

// Write makes or replaces a card's file.
func (c Card) Write(path string) error { return durable.WriteFile(path, marshal(c), public) }

// ReadCard reads a card's file.
func ReadCard(path string) (card Card, err error) {
	err = readJSON(path, &card)
	return card, err
}
